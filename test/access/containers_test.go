package access_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/file/reload"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lab/topology"
	"github.com/gulmora/gulmora/internal/net/pki"
	"github.com/gulmora/gulmora/internal/node/launch"
	"github.com/gulmora/gulmora/internal/node/nodetest"
	"github.com/gulmora/gulmora/internal/provision"
)

func (f fleet) writeFile(content string) (path string) {
	path = filepath.Join(f.t.TempDir(), "file")
	require.NoError(f.t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// startEphemeralWorker returns once the worker is ready.
func (f fleet) startEphemeralWorker(token joinToken, name, address string, slotCount int, environment ...string) *os.Process {
	worker := f.NewCommand(f.t.Context(), "join", "--ephemeral", "--token-file", token.path, "--name", name, "--address", address, "--slots", fmt.Sprint(slotCount), "--dir", f.t.TempDir())
	worker.Env = append(worker.Environ(), environment...)
	require.NoError(f.t, worker.Start())
	f.t.Cleanup(func() { _ = worker.Wait() })
	f.waitForNode(name + ` .* ready`)
	return worker.Process
}

func (f fleet) getFirstSiteSlots() int64 {
	status, err := f.Operator.GetStatus(f.t.Context(), &controlv1.GetStatusRequest{})
	require.NoError(f.t, err)
	return status.GetSites()[0].GetRegisteredSlots()
}

func TestDeadEphemeralWorkerCountsUntilItsReplacementIsReady(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := startFleet(t, 1)
	token, addresses, expectedSlots := f.createToken("1h"), nodetest.ReserveAddresses(t, 5), f.getFirstSiteSlots()
	waitForSlots := func(addedSlots int64) {
		expectedSlots += addedSlots
		f.waitUntil(func(collect *assert.CollectT) { assert.Equal(collect, expectedSlots, f.getFirstSiteSlots()) })
	}
	killed, paused := f.startEphemeralWorker(token, "killed", addresses[0], 256), f.startEphemeralWorker(token, "paused", addresses[1], 256)
	waitForSlots(512)
	f.run("model push %s --name v2", f.generateWeights())
	require.NoError(t, killed.Kill())
	require.NoError(t, paused.Signal(syscall.SIGSTOP))
	f.waitForNode(`(?s)killed [^\n]*unreachable.*paused [^\n]*unreachable`)
	f.startEphemeralWorker(token, "small", addresses[2], 8)
	waitForSlots(8)
	f.run("join --ephemeral --no-start --token-file %s --name unstarted --address %s --dir %s", token.path, addresses[4], t.TempDir())
	f.run("rollout start v2 --detach")
	require.Never(t, func() bool { return f.getFirstSiteSlots() != expectedSlots }, 13*time.Second, 200*time.Millisecond)
	f.waitUntil(func(collect *assert.CollectT) { assert.NotContains(collect, f.run("node list"), "unstarted") })
	require.Regexp(t, `"state": "(staging|stalled)"`, f.run("rollout status --json"))

	f.startEphemeralWorker(token, "successor1", addresses[0], 256)
	f.startEphemeralWorker(token, "successor2", addresses[3], 256)
	f.waitUntil(func(collect *assert.CollectT) {
		require.Equal(t, expectedSlots, f.getFirstSiteSlots())
		assert.Contains(collect, f.run("rollout status --json"), `"state": "active"`)
		assert.NotRegexp(collect, "killed|paused", f.run("node list"))
	})
	require.NoError(t, paused.Signal(syscall.SIGCONT))
	f.waitForNode(`paused .*v2 ready`)
	waitForSlots(256)
}

func TestAdminWithoutTheFleetDirectoryAddsASiteWithTokens(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 1, withSetting(core.RoleControl, "worker_certificate_lifetime", "30s"))
	admin, addresses, routerDirectory := f.issueCredential("alice", "admin"), nodetest.ReserveAddresses(t, 4), t.TempDir()
	f.requireFailure("--new-site", "node token --site site3 --cluster %s", admin)
	f.requireFailure("not permitted", "node token --site site1 --cluster %s", f.issueCredential("ci", "releaser"))
	tokens := map[core.Role]joinToken{}
	for _, role := range []core.Role{core.RoleWorker, core.RoleRouter} {
		var token struct{ Name, Token string }
		require.NoError(t, json.Unmarshal([]byte(f.run("node token --site site3 --new-site --until-revoked --json --role %s --cluster %s", role, admin)), &token))
		tokens[role] = joinToken{Name: token.Name, Token: token.Token, path: f.writeFile(token.Token)}
	}
	for role, other := range map[core.Role]core.Member{core.RoleWorker: {Role: core.RoleRouter}, core.RoleRouter: {Role: core.RoleWorker, SlotCount: 1}} {
		parsed, err := provision.ParseToken(tokens[role].Token)
		require.NoError(t, err)
		other.Name, other.Site, other.Address = "other", "site3", addresses[0]
		_, err = f.newClient(pki.Parse(parsed.Credential)).Register(t.Context(), other, []byte("key"))
		require.ErrorContains(t, err, "cannot register")
	}

	settings := f.writeFile("\ufeffworker:\r\n  slots: 7\r\n  engine: {type: fake}\r\n")
	joinWorker := fmt.Sprintf("join --token-file %s --name worker --address %s --dir %s", tokens[core.RoleWorker].path, addresses[0], t.TempDir())
	f.requireFailure("pass --settings", "%s", joinWorker)
	f.start("%s --settings %s", joinWorker, settings)
	const joinRouter = "join --token-file %s --name router --address %s --client-listen %s --dir %s"
	waitForService := func() {
		f.waitUntil(func(collect *assert.CollectT) {
			site, err := requestCompletion("http://"+addresses[3], f.File.APIKey)
			assert.NoError(collect, err)
			assert.Equal(collect, "site3", site)
		})
	}
	stop := f.start(joinRouter, tokens[core.RoleRouter].path, addresses[1], addresses[3], routerDirectory)
	waitForService()
	f.waitForNode(`worker +worker +site3 .* 7 `)
	stop()
	f.requireFailure("`gulmora node remove router`", joinRouter, tokens[core.RoleRouter].path, addresses[2], addresses[3], t.TempDir())

	f.run("certificate revoke %s", tokens[core.RoleRouter].Name)
	f.requireFailure("is revoked", joinRouter, tokens[core.RoleRouter].path, addresses[2], addresses[3], t.TempDir())
	f.start(joinRouter, tokens[core.RoleRouter].path, addresses[2], addresses[3], routerDirectory)
	f.waitForNode(`router +router +site3 +` + addresses[2])
	keyPath := filepath.Join(routerDirectory, "tls/tls.key")
	oldKey, err := pki.EnsureKey(keyPath)
	require.NoError(t, err)
	for _, step := range []string{"prepare", "switch", "finish"} {
		f.run("certificate rotate-ca %s", step)
	}
	newKey, err := pki.EnsureKey(keyPath)
	require.NoError(t, err)
	require.NotEqual(t, oldKey, newKey)
	waitForService()
}

func TestWorkerReturnsAtAnotherAddressWithNewSettingsAfterItsCertificateHasExpired(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 1, withSetting(core.RoleControl, "worker_certificate_lifetime", "10s"))
	token, directory, addresses := f.createToken("1h"), t.TempDir(), nodetest.ReserveAddresses(t, 2)
	files := pki.FilesIn(filepath.Join(directory, "tls"))
	f.run("join --no-start --token-file %s --name joined --address %s --slots 8 --dir %s", token.path, addresses[0], directory)
	key, err := pki.EnsureKey(files.Key)
	require.NoError(t, err)
	f.requireFailure("already describes worker joined", "join --name other --token-file %s --dir %s", token.path, directory)
	f.requireFailure("retained_version", "join --settings %s --token-file %s --dir %s", f.writeFile("worker: {retained_version: 5}"), token.path, directory)
	f.waitUntil(func(collect *assert.CollectT) { assert.True(collect, pki.HasExpired(files)) })

	f.start("join --token-file %s --address %s --settings %s --dir %s", token.path, addresses[1], f.writeFile("worker: {retained_versions: 5, engine: {type: fake}}"), directory)
	f.waitForNode(`joined .*` + addresses[1] + ` +8 .*initial ready`)
	config, err := launch.LoadConfig(filepath.Join(directory, provision.ConfigFile))
	require.NoError(t, err)
	require.Equal(t, 5, config.Worker.RetainedVersionCount)
	keptKey, err := pki.EnsureKey(files.Key)
	require.NoError(t, err)
	require.Equal(t, key, keptKey)
}

func TestExpiredCertificateUndoesNoRemovalAndNoRotation(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 1, withSetting(core.RoleControl, "worker_certificate_lifetime", "10s"))
	addresses, directory := nodetest.ReserveAddresses(t, 4), t.TempDir()
	createToken := func(role core.Role) string {
		return f.writeFile(f.run("node token --site site1 --role %s", role))
	}
	const join = "join --no-start --dir %s/%s --name %[2]s --token-file %s %s"
	workerToken, routerToken := createToken(core.RoleWorker), createToken(core.RoleRouter)
	f.run(join, directory, "removed-router", routerToken, "--address "+addresses[0]+" --client-listen "+addresses[1])
	f.run(join, directory, "removed-worker", workerToken, "--ephemeral --address "+addresses[2])
	f.run("node remove removed-router removed-worker")
	stop := f.start("join --ephemeral --dir %s/stopped --name stopped --token-file %s --address %s", directory, workerToken, addresses[3])
	f.waitForNode(`stopped .* ready`)
	stop()
	f.waitUntil(func(collect *assert.CollectT) {
		assert.True(collect, pki.HasExpired(pki.FilesIn(filepath.Join(directory, "stopped", "tls"))))
	})
	f.requireFailure("was removed", join, directory, "removed-router", routerToken, "")
	f.requireFailure("was removed", join, directory, "removed-worker", workerToken, "--ephemeral")

	for _, step := range []string{"prepare", "switch", "finish"} {
		f.run("certificate rotate-ca %s", step)
		time.Sleep(reload.CheckInterval)
	}
	f.requireFailure("from another authority", join, directory, "stopped", createToken(core.RoleWorker), "--ephemeral")
	require.NotRegexp(t, "removed|stopped", f.run("node list"))
}

func TestRestartOfAnEphemeralWorkerKeepsADeadOneInTheGate(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 1)
	token, addresses, expectedSlots := f.createToken("1h"), nodetest.ReserveAddresses(t, 4), f.getFirstSiteSlots()+16
	killed, stopped := f.startEphemeralWorker(token, "killed", addresses[0], 8), f.startEphemeralWorker(token, "stopped", addresses[1], 8)
	f.waitUntil(func(collect *assert.CollectT) { assert.Equal(collect, expectedSlots, f.getFirstSiteSlots()) })
	require.NoError(t, killed.Kill())
	require.NoError(t, stopped.Signal(syscall.SIGTERM))
	f.waitForNode(`killed .*unreachable`)
	f.waitUntil(func(collect *assert.CollectT) { assert.NotContains(collect, f.run("node list"), "stopped") })
	f.startEphemeralWorker(token, "successor", addresses[2], 8)
	f.waitUntil(func(collect *assert.CollectT) { assert.Equal(collect, expectedSlots, f.getFirstSiteSlots()) })
	require.NotContains(t, f.run("node list"), "leaving")

	f.startEphemeralWorker(token, "replacement", addresses[3], 8)
	f.waitUntil(func(collect *assert.CollectT) { assert.NotContains(collect, f.run("node list"), "killed") })
	require.Equal(t, expectedSlots, f.getFirstSiteSlots())
}

func TestDeadEphemeralWorkerIsReplacedAfterAScaleDown(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 1)
	token, addresses, expectedSlots := f.createToken("1h"), nodetest.ReserveAddresses(t, 3), f.getFirstSiteSlots()+8
	killed, stopped := f.startEphemeralWorker(token, "killed", addresses[0], 8), f.startEphemeralWorker(token, "stopped", addresses[1], 8)
	f.waitUntil(func(collect *assert.CollectT) { assert.Equal(collect, expectedSlots+8, f.getFirstSiteSlots()) })
	require.NoError(t, stopped.Signal(syscall.SIGTERM))
	f.waitUntil(func(collect *assert.CollectT) { assert.NotContains(collect, f.run("node list"), "stopped") })
	time.Sleep(4 * time.Second) // A death within 3 s of a clean stop counts as the earlier loss.
	require.NoError(t, killed.Kill())
	f.waitForNode(`killed .*unreachable`)

	f.startEphemeralWorker(token, "replacement", addresses[2], 8)
	f.waitUntil(func(collect *assert.CollectT) { assert.NotContains(collect, f.run("node list"), "killed") })
	require.Equal(t, expectedSlots, f.getFirstSiteSlots())
}

func TestWitnessesThatMoveDuringAControlOutageKeepExtendingLeases(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 1, func(layout *topology.Topology) { layout.SiteCount = 1 })
	addresses, directory := nodetest.ReserveAddresses(t, 8), t.TempDir()
	var stopRouters []func()
	for index := range 2 {
		token := f.writeFile(f.run("node token --site joined%d --new-site --role router", index))
		stopRouters = append(stopRouters, f.start("join --dir %s/%d --name router%[2]d --token-file %s --address %s --client-listen %s --settings %s",
			directory, index, token, addresses[index], addresses[index+2], f.writeFile("router: {withdrawal_delay: 0s}")))
	}
	f.waitUntil(func(collect *assert.CollectT) { assert.Contains(collect, f.run("status"), "3 of 3 witnesses respond") })
	f.run("lab fault kill control1")
	// Each restarted witness votes only after both others have answered its poll. The second learns the first's address from the third.
	for index, stop := range stopRouters {
		stop()
		f.start("join --dir %s/%d --address %s --admin-listen %s", directory, index, addresses[index+4], addresses[index+6])
		f.waitUntil(func(collect *assert.CollectT) {
			response, err := http.Get("http://" + addresses[index+6] + "/metrics")
			require.NoError(collect, err)
			defer response.Body.Close()
			metrics, _ := io.ReadAll(response.Body)
			assert.True(collect, regexp.MustCompile(`(?m)^gulmora_router_witness_voting\S* 1$`).Match(metrics), "router%d does not vote", index)
		})
	}
	// The second router's last vote at its registered address is now older than an extension.
	for _, url := range []string{f.File.NodesWithRole(core.RoleRouter)[0].URL, "http://" + addresses[2], "http://" + addresses[3]} {
		_, err := requestCompletion(url, f.File.APIKey)
		require.NoError(t, err, url)
	}
}

func TestEngineThatChangesOutsideAnEpochIsReportedUntilTheNextOne(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 1)
	token, addresses := f.createToken("1h"), nodetest.ReserveAddresses(t, 3)
	first := f.startEphemeralWorker(token, "first", addresses[0], 8, "GULMORA_ENGINE_BUILD=engine:1")
	second := f.startEphemeralWorker(token, "second", addresses[1], 8, "GULMORA_ENGINE_BUILD=engine:1")
	require.NotContains(t, f.run("status"), "engine_changed")
	f.startEphemeralWorker(token, "updated", addresses[2], 8, "GULMORA_ENGINE_BUILD=engine:2")
	require.NoError(t, first.Signal(syscall.SIGTERM))
	require.NoError(t, second.Signal(syscall.SIGTERM))
	f.waitUntil(func(collect *assert.CollectT) {
		assert.NotRegexp(collect, "first|second", f.run("node list"))
		assert.Regexp(collect, `engine_changed.* 1 of 3 workers: updated: "engine:2"`, f.run("status"))
	})
	f.run("rollout start v2 --push %s", f.generateWeights())
	require.NotContains(t, f.run("status"), "engine_changed")
	f.startEphemeralWorker(token, "reverted", addresses[0], 8, "GULMORA_ENGINE_BUILD=engine:1")
	f.waitUntil(func(collect *assert.CollectT) {
		assert.Regexp(collect, `engine_changed.*reverted: "engine:1"`, f.run("status"))
	})
}
