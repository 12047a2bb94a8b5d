package access_test

import (
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/file/reload"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/net/pki"
	"github.com/gulmora/gulmora/internal/node/nodetest"
)

func TestRotationReplacesTheKeyOfAJoinedWorker(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := startFleet(t, 1, withSetting(core.RoleControl, "worker_certificate_lifetime", "10m"))
	directory, address := t.TempDir(), nodetest.ReserveAddresses(t, 1)[0]
	files := pki.FilesIn(filepath.Join(directory, "tls"))
	member := core.Member{Name: "joined", Role: core.RoleWorker, Site: "site1", Address: address, SlotCount: 8}
	f.run("join --no-start --token-file %s --name joined --address %s --slots 8 --dir %s", f.createToken("1h").path, address, directory)
	f.run("node drain joined")
	oldKey, err := pki.EnsureKey(files.Key)
	require.NoError(t, err)
	sendRegistration := func(newKey []byte) (*controlv1.RegisterResponse, error) {
		request := &controlv1.RegisterRequest{Member: controlapi.EncodeMembers([]core.Member{member})[0], NewPublicKey: newKey}
		return f.newClient(pki.Load(files)).SendRegistration(t.Context(), request)
	}

	f.run("certificate rotate-ca prepare")
	f.waitUntil(func(collect *assert.CollectT) {
		response, err := sendRegistration(nil)
		require.NoError(collect, err)
		require.Equal(collect, 4, strings.Count(string(response.GetAuthorities()), "BEGIN"))
		require.NoError(collect, files.SaveCertificate(response.GetCertificate(), response.GetAuthorities()))
	})
	f.run("certificate rotate-ca switch --accept-outage")
	response, err := sendRegistration(nil)
	require.NoError(t, err)
	require.Empty(t, response.GetCertificate(), "the new issuer has signed the old key")
	_, err = sendRegistration(oldKey)
	require.ErrorContains(t, err, "must differ")

	// The group registers the next key, and the worker does not get the reply.
	newKey, err := files.EnsureNextKey()
	require.NoError(t, err)
	_, err = sendRegistration(newKey)
	require.NoError(t, err)
	_, err = sendRegistration(nil)
	require.ErrorContains(t, err, "belongs to another machine")
	stop := f.start("worker --config %s/config.yaml", directory)
	f.run("certificate rotate-ca finish")
	stop()
	storedKey, err := pki.EnsureKey(files.Key)
	require.NoError(t, err)
	require.Equal(t, newKey, storedKey)
	require.Regexp(t, `joined .*drained`, f.run("node list"))
	member.SlotCount = 4
	_, err = sendRegistration(nil)
	require.NoError(t, err, "a new key is no replacement, and sets no minimum of slots")
}

func TestRunningEphemeralWorkerFollowsARotationWithANewKey(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 1, withSetting(core.RoleControl, "worker_certificate_lifetime", "30s"))
	directory, address := t.TempDir(), nodetest.ReserveAddresses(t, 1)[0]
	stop := f.start("join --ephemeral --token-file %s --name spot --address %s --dir %s", f.createToken("1h").path, address, directory)
	f.waitForNode(`spot .* ready`)
	oldKey, err := pki.EnsureKey(filepath.Join(directory, "tls/tls.key"))
	require.NoError(t, err)
	for _, step := range []string{"prepare", "switch", "finish"} {
		f.run("certificate rotate-ca %s", step)
	}
	dialer := f.newClient(pki.Load(f.File.Operator)).Dialer()
	connection, err := dialer.Dial(t.Context(), core.Member{Name: "spot", Role: core.RoleWorker, Address: address}, "h2")
	require.NoError(t, err)
	defer connection.Close()
	newKey, err := x509.MarshalPKIXPublicKey(connection.ConnectionState().PeerCertificates[0].PublicKey)
	require.NoError(t, err)
	require.NotEqual(t, oldKey, newKey)
	stop()
	f.waitUntil(func(collect *assert.CollectT) {
		output, err := f.NewCommand(t.Context(), "node", "list").Output()
		assert.NoError(collect, err)
		assert.NotContains(collect, string(output), "spot")
	})
}

func TestRotationNamesAnEphemeralWorkerThatStopsDuringItsWait(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := startFleet(t, 1)
	stop := f.start("join --ephemeral --token-file %s --name spot --address %s --dir %s", f.createToken("1h").path, nodetest.ReserveAddresses(t, 1)[0], t.TempDir())
	f.waitForNode(`spot .* ready`)
	f.run("certificate rotate-ca prepare")
	rotation := f.NewCommand(t.Context(), "certificate", "rotate-ca", "switch")
	logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	defer logFile.Close()
	rotation.Stderr = logFile
	require.NoError(t, rotation.Start())
	readLog := func() string {
		log, _ := os.ReadFile(logFile.Name())
		return string(log)
	}
	f.waitUntil(func(collect *assert.CollectT) { assert.Contains(collect, readLog(), "Waiting for the previous step") })
	stop()
	require.NoError(t, rotation.Wait())
	require.Regexp(t, "must join again.*: spot\n", readLog())
}

func TestRotationStepNeedsTheListOfJoinedWorkers(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 1)
	f.run("certificate rotate-ca prepare")
	f.run("lab fault kill %s", f.File.NodesWithRole(core.RoleControl)[0].Name)
	f.requireFailure("may cut off workers", "certificate rotate-ca switch")
	_, err := os.Stat(filepath.Join(f.File.FleetDirectory, "authority/next.pem"))
	require.NoError(t, err)
}

func TestEphemeralWorkerThatMissesARotationSaysWhyAndJoinsAgain(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 1)
	addresses, directories := nodetest.ReserveAddresses(t, 2), []string{t.TempDir(), t.TempDir()}
	joinWorker := func(index int, directory string) (stop func()) {
		defer f.waitForNode(fmt.Sprintf(`spot%d .* ready`, index))
		return f.start("join --ephemeral --token-file %s --name spot%d --address %s --dir %s", f.createToken("1h").path, index, addresses[index], directory)
	}
	rotateAuthority := func(step, expected string) {
		output, err := f.NewCommand(t.Context(), "certificate", "rotate-ca", step).CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Regexp(t, "must join again.*: "+expected+"\n", string(output))
		time.Sleep(2 * reload.CheckInterval)
	}
	// spot0 refuses the control node's new certificate. spot1 accepts it, and is refused.
	joinWorker(0, directories[0])()
	rotateAuthority("prepare", "spot0")
	joinWorker(1, directories[1])()
	rotateAuthority("switch", "spot0, spot1")
	rotateAuthority("finish", "spot0, spot1")

	var workers []*exec.Cmd
	for _, directory := range directories {
		worker := f.NewCommand(t.Context(), "worker", "--config", filepath.Join(directory, "config.yaml"))
		log, err := os.Create(filepath.Join(directory, "log"))
		require.NoError(t, err)
		worker.Stderr = log
		require.NoError(t, errors.Join(worker.Start(), log.Close()))
		workers = append(workers, worker)
	}
	for index, worker := range workers {
		f.waitUntil(func(collect *assert.CollectT) {
			log, _ := os.ReadFile(filepath.Join(directories[index], "log"))
			assert.Regexp(collect, "ERROR.*rotate-ca.*join again with an empty --dir", string(log))
		})
		require.NoError(t, worker.Process.Kill())
		require.Error(t, worker.Wait())
	}
	require.NotContains(t, f.run("node list"), "spot")
	joinWorker(0, t.TempDir())
	rotateAuthority("prepare", "spot1")
}
