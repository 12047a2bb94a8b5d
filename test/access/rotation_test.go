package access_test

import (
	"crypto/x509"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/expectedfailure"
	"github.com/gulmora/gulmora/internal/file/reload"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/net/pki"
	"github.com/gulmora/gulmora/internal/node/nodetest"
)

func TestRotationReplacesTheKeyOfAJoinedWorker(t *testing.T) {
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

func TestRotationStepNeedsTheListOfJoinedWorkers(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 1)
	f.run("certificate rotate-ca prepare")
	f.run("lab fault kill %s", f.File.NodesWithRole(core.RoleControl)[0].Name)
	f.requireFailure("may cut off workers", "certificate rotate-ca switch")
	_, err := os.Stat(filepath.Join(f.File.FleetDirectory, "authority/next.pem"))
	require.NoError(t, err)
}

func TestRotationNamesAStoppedEphemeralWorker(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 1)
	directory := t.TempDir()
	stop := f.start("join --ephemeral --token-file %s --name spot --address %s --dir %s", f.createToken("1h").path, nodetest.ReserveAddresses(t, 1)[0], directory)
	f.waitForNode(`spot .* ready`)
	stop()
	f.run("certificate rotate-ca prepare")
	for _, step := range []string{"switch", "finish"} {
		output, err := f.NewCommand(t.Context(), "certificate", "rotate-ca", step).CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Regexp(t, "must join again.*spot", string(output))
	}

	time.Sleep(2 * reload.CheckInterval)
	connection, err := f.newClient(pki.Load(pki.FilesIn(filepath.Join(directory, "tls")))).Dialer().Dial(t.Context(), f.File.MembersWithRole(core.RoleControl)[0], "h2")
	if err == nil {
		defer connection.Close()
	}
	expectedfailure.Run(t, "B146", func(t require.TestingT) { require.NoError(t, err, "the worker cannot return") })
}
