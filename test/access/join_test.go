package access_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/net/pki"
	"github.com/gulmora/gulmora/internal/net/transport"
	"github.com/gulmora/gulmora/internal/node/nodetest"
	"github.com/gulmora/gulmora/internal/provision"
)

// joinToken is the output of `node token --json`, and a file with the token as Windows would save it.
type joinToken struct {
	Name, Token string
	Expiry      time.Time
	path        string
}

func (f fleet) createToken(lifetime string) (token joinToken) {
	require.NoError(f.t, json.Unmarshal([]byte(f.run("node token --site site1 --json --ttl %s", lifetime)), &token))
	token.path = filepath.Join(f.t.TempDir(), "token")
	require.NoError(f.t, os.WriteFile(token.path, []byte("\ufeff"+token.Token+"\r\n"), 0o600))
	return token
}

func (f fleet) newClient(credentials *pki.Credentials, err error) *client.Client {
	require.NoError(f.t, err)
	dialer, err := transport.NewDialer(credentials, transport.NetworkConfig{})
	require.NoError(f.t, err)
	f.t.Cleanup(dialer.Close)
	return client.New(dialer, f.File.MembersWithRole(core.RoleControl))
}

func TestFiftyWorkersJoinDuringARollout(t *testing.T) {
	slowtest.SkipIfShort(t)
	const workerCount = 50
	f := startFleet(t, 3, withSetting(core.RoleWorker, "engine.fake.load_delay", "2s"))
	f.run("model push %s --name v2", f.generateWeights())
	token := f.createToken("1h")
	var requestCount atomic.Int64
	var stopTraffic []func()
	for index := range 8 {
		url := f.File.NodesWithRole(core.RoleRouter)[index%2].URL
		stopTraffic = append(stopTraffic, nodetest.Start(t, func(ctx context.Context) (err error) {
			for ; err == nil && backoff.Sleep(ctx, 10*time.Millisecond) == nil; requestCount.Add(1) {
				_, err = requestCompletion(url, f.File.APIKey)
			}
			return err
		}))
	}

	rollout, err := f.Operator.StartRollout(t.Context(), "v2", &controlv1.RolloutOptions{StageOnly: true})
	require.NoError(t, err)
	start := time.Now()
	var names []string
	for index, address := range nodetest.ReserveAddresses(t, workerCount) {
		names = append(names, fmt.Sprint("joined-", index))
		f.start("join --token-file %s --name %s --address %s --dir %s", token.path, names[index], address, t.TempDir())
	}
	// The commit is requested while the new workers are registered and still loading.
	f.waitForNode(fmt.Sprintf(`(joined-\d+ .*\n){%d}`, workerCount))
	f.run("rollout promote --detach")
	rollout, err = f.Operator.WaitForRollout(t.Context(), rollout.GetId(), func(status *controlv1.Status) {
		require.NotEqual(t, controlv1.RolloutState_ROLLOUT_STATE_STALLED, status.GetRollout().GetState(), status.GetRollout().GetReason())
	})
	require.NoError(t, err)
	require.Equal(t, controlv1.RolloutState_ROLLOUT_STATE_ACTIVE, rollout.GetState())
	rolloutTime := time.Since(start)
	f.waitForNode(fmt.Sprintf(`(joined-\d+ .*v2 ready.*\n){%d}`, workerCount))
	t.Logf("the rollout took %v, and every worker served after %v", rolloutTime, time.Since(start))

	f.run("node drain --wait %s", strings.Join(names, " "))
	f.run("node remove %s", strings.Join(names, " "))
	require.NotContains(t, f.run("node list"), "joined-")
	for _, stop := range stopTraffic {
		stop()
	}
	require.Positive(t, requestCount.Load())
	t.Logf("%d requests", requestCount.Load())
}

func TestJoinTokenIsLimitedToItsSiteRoleAndLifetime(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 1)
	expiring, token, address := f.createToken("1s"), f.createToken("1h"), nodetest.ReserveAddresses(t, 1)[0]
	const join = "join --no-start --token-file %s --name %s --address %s --dir %s"
	f.requireFailure("belongs to another machine", join, token.path, "site1-worker1", address, t.TempDir())
	f.requireFailure("has the address", join, token.path, "new", f.File.Nodes[0].Address, t.TempDir())

	parsed, err := provision.ParseToken(token.Token)
	require.NoError(t, err)
	joiner := f.newClient(pki.Parse(parsed.Credential))
	publicKey, err := pki.EnsureKey(filepath.Join(t.TempDir(), "key"))
	require.NoError(t, err)
	for _, member := range []core.Member{
		{Name: "new", Role: core.RoleWorker, Site: "site2", Address: address, SlotCount: 1},
		{Name: "new", Role: core.RoleControl, Site: "site1", Address: address},
	} {
		_, err = joiner.Register(t.Context(), member, publicKey)
		require.ErrorContains(t, err, "cannot register")
	}
	_, err = joiner.GetAccess(t.Context())
	require.ErrorContains(t, err, "not permitted")

	otherAuthority, err := pki.CreateAuthority(t.TempDir())
	require.NoError(t, err)
	otherToken, err := otherAuthority.Generate(pki.Identity{Name: "token", Role: core.RoleJoiner, Site: "site1"}, time.Hour)
	require.NoError(t, err)
	_, err = f.newClient(pki.Parse(otherToken)).Dialer().Dial(t.Context(), f.File.MembersWithRole(core.RoleControl)[0], "h2")
	require.ErrorContains(t, err, "signed by unknown authority")

	_, err = provision.ParseToken(token.Token[:len(token.Token)-4])
	require.ErrorContains(t, err, "incomplete")
	f.run("certificate revoke %s", token.Name)
	f.requireFailure("is revoked", join, token.path, "new", address, t.TempDir())
	time.Sleep(time.Until(expiring.Expiry.Add(time.Second)))
	f.requireFailure("expired", join, expiring.path, "new", address, t.TempDir())
	require.NotContains(t, f.run("node list"), "new ")
}

func TestJoinedWorkerRenewsItsCertificateUntilItIsRemoved(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 1, withSetting(core.RoleControl, "worker_certificate_lifetime", "30s"))
	token, directory, address := f.createToken("1h"), t.TempDir(), nodetest.ReserveAddresses(t, 1)[0]
	const join = "join --token-file %s --name joined --address %s --slots 8 --dir %s"
	stop := f.start(join, token.path, address, directory)
	f.waitForNode(`joined .* 8 .*initial ready`)
	require.Regexp(t, token.Name+` +register_node .*name=joined`, f.run("audit"))

	member := core.Member{Name: "joined", Role: core.RoleWorker, Site: "site1", Address: address, SlotCount: 8}
	startedAt := time.Now()
	f.waitUntil(func(collect *assert.CollectT) {
		connection, err := f.Operator.Dialer().Dial(t.Context(), member, "h2")
		require.NoError(collect, err)
		defer connection.Close()
		assert.Greater(collect, connection.ConnectionState().PeerCertificates[0].NotAfter, startedAt.Add(32*time.Second))
	})

	// No control node gets the new authority here, so the worker cannot fetch it.
	require.NoError(t, pki.RotateAuthority(filepath.Join(f.File.FleetDirectory, "authority"), pki.RotationPrepare))
	rotationContext, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	require.EqualError(t, f.NewCommand(rotationContext, "certificate", "rotate-ca", "switch").Run(), "signal: killed")
	stop()

	worker := f.newClient(pki.Load(pki.FilesIn(filepath.Join(directory, "tls"))))
	f.run("node remove joined")
	_, err := worker.Register(t.Context(), member, nil)
	require.ErrorContains(t, err, "was removed")
	f.run(join+" --no-start", token.path, address, t.TempDir())
	_, err = worker.Register(t.Context(), member, nil)
	require.ErrorContains(t, err, "is revoked")
}

func TestWorkerNamedOperatorDoesNotBlockThatCredentialsRevocation(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := startFleet(t, 1)
	admin := f.issueCredential("alice", "admin")
	f.run("join --no-start --token-file %s --name operator --address %s --dir %s", f.createToken("1h").path, nodetest.ReserveAddresses(t, 1)[0], t.TempDir())
	f.run("certificate revoke operator --cluster %s", admin)
	f.requireFailure("is revoked", "key create web")
}

func TestWorkerThatIsStoppedDuringARestoreReturnsAsEphemeral(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 1)
	backup, directory := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	f.run("quorum backup %s", backup)
	stop := f.start("join --ephemeral --token-file %s --name spot --address %s --dir %s", f.createToken("1h").path, nodetest.ReserveAddresses(t, 1)[0], directory)
	f.waitForNode(`spot .*ephemeral.* ready`)
	stop()

	control := f.File.NodesWithRole(core.RoleControl)[0]
	f.killAndErase(control)
	f.run("lab fault start %s", control.Name)
	f.waitUntil(func(collect *assert.CollectT) { assert.Contains(collect, f.run("quorum status"), "joining") })
	f.run("quorum restore %s", backup)
	f.waitUntil(func(collect *assert.CollectT) {
		status, err := f.Operator.GetStatus(t.Context(), &controlv1.GetStatusRequest{})
		assert.NoError(collect, err)
		assert.Empty(collect, status.GetRecovery())
	})
	f.start("worker --config %s", filepath.Join(directory, provision.ConfigFile))
	f.waitForNode(`spot .* ready`)
	require.Regexp(t, `spot .*ephemeral`, f.run("node list"))
}

func TestJoinRefusesAnUnprintableAddress(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := startFleet(t, 1)
	f.requireFailure("unprintable character", "join --no-start --token-file %s --name joined --address %s --dir %s", f.createToken("1h").path, "[::1%\x1bc]:1", t.TempDir())
}
