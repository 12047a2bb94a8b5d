package intake

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/model/relay"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/node"
	"github.com/gulmora/gulmora/internal/node/heapbudget"
	"github.com/gulmora/gulmora/internal/node/nodetest"
	"github.com/gulmora/gulmora/internal/worker/engine/fake"
)

const (
	terabyteNodeVariable = "GULMORA_TERABYTE_NODE"
	terabyteSiteCount    = 12
	terabyteDuration     = 40 * time.Second
)

// terabyteInput is the standard input of a node's process.
type terabyteInput struct {
	Config  node.Config
	Role    core.Role
	Members []core.Member
}

// terabyteResult is its standard output, in bytes.
type terabyteResult struct {
	// PeakHeap is the heap's address space. PeakGoal is the largest heap that the
	// collector allowed, which a whole transfer would reach.
	PeakHeap, PeakGoal, PeakLive, Received uint64
}

// BenchmarkTerabyteMemory reports each role's largest heap at the start of a
// transfer of a virtual 1 TB model. Each node is a process with a store and a
// relay. As after a restart, it also rehashes two older versions of that size,
// and a worker's fake engine reads the new one.
func BenchmarkTerabyteMemory(b *testing.B) {
	for b.Loop() {
		inputs := newTerabyteInputs(b)
		results := make([]terabyteResult, len(inputs))
		var processes errgroup.Group
		for index, input := range inputs {
			processes.Go(func() error { return runTerabyteProcess(b.Context(), input, &results[index]) })
		}
		require.NoError(b, processes.Wait())
		maximums := map[string]uint64{}
		for index, result := range results {
			for name, value := range map[string]uint64{"heap": result.PeakHeap, "goal": result.PeakGoal, "live": result.PeakLive, "received": result.Received} {
				unit := fmt.Sprintf("%s-%s-MB", inputs[index].Role, name)
				maximums[unit] = max(maximums[unit], value)
				b.ReportMetric(float64(maximums[unit])/1e6, unit)
			}
		}
	}
}

func newTerabyteInputs(b *testing.B) (inputs []terabyteInput) {
	fleet := nodetest.NewFleet(b)
	var members []core.Member
	var nodes []*node.Node
	addNodes := func(role core.Role, siteIndex, count int) {
		for range count {
			n, member := fleet.NewNode(core.NodeName(fmt.Sprint(role, len(members))), role, core.SiteName(fmt.Sprint("site", siteIndex)))
			nodes = append(nodes, n)
			inputs, members = append(inputs, terabyteInput{Config: n.Config, Role: role}), append(members, member)
		}
	}
	addNodes(core.RoleOrigin, 0, 2)
	for siteIndex := range terabyteSiteCount {
		addNodes(core.RoleWorker, siteIndex, *siteWorkerCount)
	}
	for index := range inputs {
		inputs[index].Members = members
		nodes[index].Close()
	}
	return inputs
}

func runTerabyteProcess(ctx context.Context, input terabyteInput, result *terabyteResult) error {
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(input); err != nil {
		return err
	}
	command := exec.CommandContext(ctx, os.Args[0], "-test.run=^TestTerabyteNode$")
	// The number of concurrent reads grows with GOMAXPROCS.
	command.Stdin, command.Env = &encoded, append(os.Environ(), terabyteNodeVariable+"=1", "GOMAXPROCS=8")
	output, err := command.CombinedOutput()
	if err != nil {
		return fmt.Errorf("%s: %w: %s", input.Config.Name, err, output)
	}
	return gob.NewDecoder(bytes.NewReader(output)).Decode(result)
}

func TestTerabyteNode(t *testing.T) {
	if os.Getenv(terabyteNodeVariable) == "" {
		t.Skip("runs only as a child process of BenchmarkTerabyteMemory")
	}
	heapbudget.Enforce(heapbudget.TransferBudget)
	var input terabyteInput
	require.NoError(t, gob.NewDecoder(os.Stdin).Decode(&input))
	service := startTerabyteNode(t, input)
	ctx, cancel := context.WithTimeout(t.Context(), terabyteDuration)
	defer cancel()
	var result terabyteResult
	samples := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/live:bytes"}}
	for backoff.Sleep(ctx, 20*time.Millisecond) == nil {
		metrics.Read(samples)
		result.PeakGoal, result.PeakLive = max(result.PeakGoal, samples[0].Value.Uint64()), max(result.PeakLive, samples[1].Value.Uint64())
	}
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	result.PeakHeap = stats.HeapSys
	for _, traffic := range service.GetTraffic() {
		result.Received += uint64(traffic.ReceivedBytes)
	}
	require.NoError(t, gob.NewEncoder(os.Stdout).Encode(result))
}

func startTerabyteNode(t *testing.T, input terabyteInput) *relay.Service {
	n, err := node.New(input.Config, input.Role, io.Discard)
	require.NoError(t, err)
	isSeed := input.Config.Name == input.Members[0].Name
	versions, digests := openVirtualStore(t, input.Config.DataDir, isSeed)
	service := relay.NewService(n, versions, relay.DefaultConfig())
	service.SetDesiredState(relay.DesiredState{Members: input.Members, Digests: digests})
	nodetest.Start(t, n.Serve)
	nodetest.Start(t, service.Run)
	nodetest.Start(t, func(ctx context.Context) error {
		for input.Role == core.RoleWorker && backoff.Sleep(ctx, 100*time.Millisecond) == nil {
			if version, isStaged := versions.Lookup(digests[0]); isStaged {
				if _, err := fake.New(fake.Config{}, nil).Load(ctx, version); ctx.Err() == nil {
					return err
				}
			}
		}
		return nil
	})
	return service
}

// openVirtualStore returns a store that is rehashing its versions, and three
// digests. Only the seed has the first.
func openVirtualStore(t *testing.T, directory string, isSeed bool) (versions *store.Store, digests []core.Digest) {
	delays := readDelays{blockDelay: time.Second, segmentDelay: 12 * time.Millisecond}
	if isSeed {
		delays = readDelays{blockDelay: 30 * time.Millisecond}
	}
	options := store.Options{FS: virtualDisk{readDelays: delays}}
	versions, err := store.Open(directory, options)
	require.NoError(t, err)
	for index, content := range []byte("abc") {
		m := newVirtualManifest(t, content)
		digests = append(digests, m.Digest())
		if isSeed || index > 0 {
			_, err := versions.Stage(t.Context(), m.Digest(), m.Bytes())
			require.NoError(t, err)
		}
	}
	versions.Close()
	versions, err = store.Open(directory, options)
	require.NoError(t, err)
	t.Cleanup(versions.Close)
	return versions, digests
}
