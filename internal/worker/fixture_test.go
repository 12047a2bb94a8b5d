package worker

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/model/relay"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/net/streamlink"
	"github.com/gulmora/gulmora/internal/node"
	"github.com/gulmora/gulmora/internal/node/nodetest"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const (
	workerName  = "worker"
	versionSize = 100_000
	// endlessTokenCount makes a stream that only a cancellation ends.
	endlessTokenCount = 1 << 30

	stateFailed   = controlv1.VersionState_VERSION_STATE_FAILED
	stateVerified = controlv1.VersionState_VERSION_STATE_VERIFIED
	stateLoading  = controlv1.VersionState_VERSION_STATE_LOADING
	stateReady    = controlv1.VersionState_VERSION_STATE_READY
	phaseActive   = controlv1.CutoverPhase_CUTOVER_PHASE_ACTIVE
	phasePending  = controlv1.CutoverPhase_CUTOVER_PHASE_SCHEDULED
)

// fixture is a real worker and a seeding origin. The test acts as the router.
type fixture struct {
	test         testing.TB
	config       Config
	dependencies Dependencies
	seed         *store.Store
	seeder       *relay.Service
	members      []core.Member
	routerNode   *node.Node
	workerNode   *node.Node
	member       core.Member
	logPath      string
	stopWorker   func()
	desired      *controlv1.DesiredState
	*testRouter
}

// runWithFixture runs test in memory and in virtual time.
func runWithFixture(t *testing.T, configure func(*Config), test func(*testing.T, *fixture)) {
	nodetest.RunInMemory(t, func(t *testing.T, fleet *nodetest.Fleet) { test(t, startFixture(t, fleet, configure)) })
}

// newSocketFixture is for a test whose engine is another process.
func newSocketFixture(t *testing.T, configure func(*Config)) *fixture {
	return startFixture(t, nodetest.NewFleet(t), configure)
}

func startFixture(test testing.TB, fleet *nodetest.Fleet, configure func(*Config)) *fixture {
	originNode, originMember := fleet.NewNode("origin", core.RoleOrigin, "site")
	f := &fixture{test: test, config: newFakeEngineConfig(), seed: enginetest.OpenStore(test), logPath: filepath.Join(test.TempDir(), "log")}
	f.config.Engine.Fake.FirstTokenDelay, f.config.Engine.Fake.TokenInterval = 0, time.Millisecond
	configure(&f.config)
	f.routerNode, _ = fleet.NewNode("router", core.RoleRouter, "site")
	f.workerNode, f.member = fleet.NewNode(workerName, core.RoleWorker, "site")
	f.members = []core.Member{originMember, f.member}
	f.desired = &controlv1.DesiredState{Registry: &controlv1.Registry{LogIndex: 1, Members: controlapi.EncodeMembers(f.members)}}
	f.seeder = relay.NewService(originNode, f.seed, relay.DefaultConfig())
	nodetest.Start(test, originNode.Serve)
	nodetest.Start(test, f.seeder.Run)
	f.startWorker()
	return f
}

// startWorker starts a new incarnation on the same disk, and connects to it.
func (f *fixture) startWorker() {
	logFile, err := os.Create(f.logPath)
	require.NoError(f.test, err)
	f.workerNode.Close()
	self, err := node.New(f.workerNode.Config, core.RoleWorker, logFile)
	require.NoError(f.test, err)
	f.test.Cleanup(func() {
		self.Close()
		if f.test.Failed() {
			_, _ = io.Copy(f.test.Output(), io.NewSectionReader(logFile, 0, 1<<20))
		}
		_ = logFile.Close()
	})
	f.workerNode = self
	f.stopWorker = nodetest.Start(f.test, func(ctx context.Context) error { return Run(ctx, self, f.config, f.dependencies) })
	f.testRouter = f.connectRouter()
}

func (f *fixture) connectRouter() *testRouter {
	conn, err := f.routerNode.Dialer.Dial(f.test.Context(), f.member, streamlink.Protocol)
	require.NoError(f.test, err)
	router := &testRouter{client: streamlink.NewClient(conn, time.Minute)}
	router.disconnect = nodetest.Start(f.test, func(ctx context.Context) error {
		_ = router.client.Run(ctx, router)
		return nil
	})
	return router
}

// pushVersion seeds a version of versionSize bytes whose content depends on name.
func (f *fixture) pushVersion(name string) *controlv1.Version {
	return f.pushFiles(name, enginetest.Files{"weights": bytes.Repeat([]byte(name), versionSize/len(name))})
}

func (f *fixture) pushFiles(name string, files enginetest.Files) *controlv1.Version {
	pushed := files.StageComplete(f.test, f.seed).Manifest()
	var digests []core.Digest
	for _, version := range f.seed.List() {
		digests = append(digests, version.Manifest().Digest())
	}
	f.seeder.SetDesiredState(relay.DesiredState{Members: f.members, Digests: digests})
	digest := pushed.Digest()
	return &controlv1.Version{Name: name, Digest: digest[:], SizeBytes: pushed.TotalBytes()}
}

func (f *fixture) sendDesiredState() {
	f.desired.LogIndex++
	f.client.SendState(f.desired)
}

func (f *fixture) setTarget(version *controlv1.Version, preloadWorkers ...string) {
	f.desired.Target, f.desired.Assignments = version, map[string]string{}
	for _, name := range preloadWorkers {
		f.desired.Assignments[name] = version.GetName()
	}
	f.sendDesiredState()
}

// activateVersion makes version the next epoch, and waits until it is ready.
func (f *fixture) activateVersion(version *controlv1.Version) *controlv1.Version {
	f.test.Helper()
	f.desired.Previous, f.desired.Current, f.desired.Phase = f.desired.Current, version, phaseActive
	f.desired.Epoch++
	f.setTarget(nil)
	f.waitUntil(func() bool { return f.status.Load().GetReport().GetHighestEpoch() == f.desired.Epoch })
	f.waitForState(version, stateReady)
	return version
}

func (f *fixture) waitUntil(condition func() bool) {
	f.test.Helper()
	require.Eventually(f.test, condition, 2*time.Minute, 2*time.Millisecond)
}

func (f *fixture) getVersionReport(version *controlv1.Version) *controlv1.WorkerVersion {
	return controlapi.FindWorkerVersion(f.status.Load().GetReport(), version.Digest)
}

// waitForState returns the report that has state, which a retry may already have replaced.
func (f *fixture) waitForState(version *controlv1.Version, state controlv1.VersionState) (report *controlv1.WorkerVersion) {
	f.test.Helper()
	f.waitUntil(func() bool {
		report = f.getVersionReport(version)
		return report.GetState() == state
	})
	return report
}

func (f *fixture) isOnDisk(version *controlv1.Version) bool {
	_, _, err := store.InspectVersion(f.workerNode.Config.DataDir, controlapi.GetDigest(version))
	return err == nil
}

// runRequest returns a stream of tokenCount tokens after it has ended.
func (f *fixture) runRequest(version *controlv1.Version, tokenCount uint32) *testStream {
	f.test.Helper()
	started := f.startStream(f.test, version, tokenCount)
	f.waitUntil(started.hasEnded)
	return started
}

func (f *fixture) startEndlessStream(version *controlv1.Version) *testStream {
	f.test.Helper()
	started := f.startStream(f.test, version, endlessTokenCount)
	f.waitForTokens(started, 1)
	return started
}

// waitForTokens waits until open has received tokenCount more tokens.
func (f *fixture) waitForTokens(open *testStream, tokenCount int64) {
	f.test.Helper()
	expected := open.tokenCount.Load() + tokenCount
	f.waitUntil(func() bool { return open.tokenCount.Load() >= expected })
}
