package deployment_test

import (
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/test/deployment/deploymenttest"
)

// faultySSH runs $SSH_FAULT in place of a call that contains $SSH_PATTERN.
const faultySSH = `#!/usr/bin/env bash
PATH=${PATH#*:}
if [[ $* == *$SSH_PATTERN* ]]; then eval "$SSH_FAULT"; exit 255; fi
exec ssh "$@"
`

// newStagingWorkstation has a fleet directory with the nodes control and worker, and runs no node.
func newStagingWorkstation(t *testing.T, dataRoot string) *deploymenttest.Workstation {
	w := deploymenttest.NewWorkstation(t)
	w.Environment = append(w.Environment, "GULMORA_SETTINGS_ONLY=true")
	require.NoError(t, os.Mkdir(w.GetPath("faulty"), 0o700))
	require.NoError(t, os.WriteFile(w.GetPath("faulty/ssh"), []byte(faultySSH), 0o700))
	w.WriteFile("fleet.yaml", []byte(w.Localize(`
data_root: `+strconv.Quote(w.GetPath(dataRoot))+`
worker: {engine: {type: fake}}
nodes:
  - {name: control, role: control, site: east, address: "control:7400"}
  - {name: worker, role: worker, site: east, address: "worker:7400", slots: 1}
`)))
	w.RunScript("gulmora init fleet.yaml --dir fleet")
	return w
}

func TestStageNodeNeverReplacesTheKeyOfAJoinedWorker(t *testing.T) {
	slowtest.SkipIfShort(t)
	w := newStagingWorkstation(t, "data")
	w.RunScript(`mkdir -p machines/worker/etc/gulmora
		cp -r fleet/nodes/worker machines/worker/etc/gulmora
		echo worker > machines/worker/etc/gulmora/worker/joined
		PATH=$PWD/faulty:$PATH SSH_PATTERN=/joined SSH_FAULT=true deploy/stage-node fleet worker && exit 1
		GULMORA_JOINED=false deploy/stage-node fleet worker && exit 1
		test ! -e machines/worker/etc/gulmora/worker.staged`)
	require.Contains(t, w.RunScript(`echo former > machines/worker/etc/gulmora/worker/joined
		! deploy/stage-node fleet worker`), "has the key of the joined worker former")
	require.Contains(t, w.RunScript(`rm machines/worker/etc/gulmora/worker/joined
		! deploy/stage-node fleet misspelled worker`), "is that of worker worker, expected misspelled")
}

func TestStageNodeInstallsOnlyACompleteFoundingState(t *testing.T) {
	slowtest.SkipIfShort(t)
	w := newStagingWorkstation(t, "data")
	require.Contains(t, w.RunScript(`cp -r fleet copy
		touch fleet/.founding
		deploy/stage-node fleet control && exit 1
		rm fleet/.founding
		PATH=$PWD/faulty:$PATH SSH_PATTERN='tar -x*/data/control' SSH_FAULT='head -c 10240 | ssh "$@"' deploy/stage-node fleet control && exit 1
		deploy/stage-node fleet control
		cmp data/control/raft.db copy/nodes/control/data/raft.db
		test ! -e fleet/nodes/control/data

		echo log > data/control/raft.db
		deploy/stage-node copy control
		test "$(cat data/control/raft.db)" = log
		test -s copy/removed/control.*/data/raft.db`), "keeps its own")
}

func TestStageNodeReadsAFoldedOrQuotedDataDirectory(t *testing.T) {
	for _, dataRoot := range []string{strings.Repeat("long name ", 20) + "end", "it's: #1 " + strings.Repeat("données  à ", 12) + "end"} {
		w := newStagingWorkstation(t, dataRoot)
		w.RunScript("deploy/stage-node fleet control")
		require.FileExists(t, w.GetPath(dataRoot+"/control/raft.db"))
	}
}

// noisySSH reaches a login shell that writes to standard output before and after each command.
const noisySSH = `#!/usr/bin/env bash
PATH=${PATH#*:}
printf 'Welcome: %s\nlast login' "$1"
ssh "$@" && echo goodbye
`

func TestStageNodeIgnoresTheOutputOfALoginShell(t *testing.T) {
	w := newStagingWorkstation(t, "data")
	require.NoError(t, os.WriteFile(w.GetPath("faulty/ssh"), []byte(noisySSH), 0o700))
	w.RunScript(`PATH=$PWD/faulty:$PATH
		deploy/stage-node fleet worker
		deploy/stage-node fleet control
		test ! -e fleet/removed
		cd machines/worker
		mv etc/gulmora/worker.staged etc/gulmora/worker
		echo worker > etc/gulmora/worker/joined
		cp "$(command -v gulmora)" usr/local/bin
		GULMORA_SETTINGS_ONLY=false ../../deploy/stage-node ../../fleet worker
		test ! -e usr/local/bin/gulmora.staged-worker
		diff etc/gulmora/worker{,.staged}/config.yaml`)
}

func TestJoinNodeStartsARouter(t *testing.T) {
	w := newStagingWorkstation(t, "data")
	require.Regexp(t, `router +router +east .* running`, w.RunScript(w.Localize(`unset GULMORA_SETTINGS_ONLY
		export GULMORA_CLUSTER=$PWD/fleet/cluster.json
		deploy/install-node fleet control
		gulmora node token --site east --role router > token
		ssh router sudo deploy/join-node --token-file - --name router --address router:7400 --client-listen router:443 < token
		test -s machines/router/etc/gulmora/router/config.yaml
		until gulmora node list | grep 'router .* running'; do sleep 0.2; done`)))
}
