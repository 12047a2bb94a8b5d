package statefeed_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/registrydelta"
	"github.com/gulmora/gulmora/internal/controlapi/workerview"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/router/statefeed"
)

// lastMessage is a link that keeps only the latest state.
type lastMessage struct{ encoded []byte }

func (l *lastMessage) SendEncodedState(encoded []byte) { l.encoded = encoded }

func (l *lastMessage) decode(t *testing.T) *controlv1.DesiredState {
	desired := &controlv1.DesiredState{}
	require.NoError(t, proto.Unmarshal(l.encoded, desired))
	return desired
}

// newState returns a state with 6,000 workers, of which the one with drainedIndex is drained.
func newState(logIndex uint64, drainedIndex int) *controlv1.DesiredState {
	keys := &controlv1.ApiKeySet{Keys: []*controlv1.ApiKey{{Name: "valid"}}, RevokedSha256: [][]byte{{1}}}
	registry := &controlv1.Registry{LogIndex: logIndex, Access: &controlv1.Access{ApiKeys: keys}}
	for index := range 6000 {
		name := fmt.Sprintf("site%02d-worker%03d", index/200, index%200)
		registry.Members = append(registry.Members, &controlv1.Member{
			Name: name, Role: "worker", Site: name[:6], Address: name + ".example.com:7400", Slots: 256, Drained: index == drainedIndex,
		})
	}
	return &controlv1.DesiredState{LogIndex: logIndex, Registry: registry}
}

func subscribe(feed *statefeed.Feed, clusterVersion uint32) *lastMessage {
	link := &lastMessage{}
	feed.Subscribe(link).SetClusterVersion(clusterVersion)
	return link
}

func TestEachWorkerGetsTheSmallestFormThatItReads(t *testing.T) {
	feed := statefeed.Feed{Site: "site00"}
	feed.Publish(newState(1, 0))
	earlier, first, second := subscribe(&feed, core.ClusterVersion5), subscribe(&feed, core.ClusterVersion6), subscribe(&feed, core.ClusterVersion6)
	canceled := &lastMessage{}
	feed.Subscribe(canceled).Cancel()
	base := first.decode(t).GetRegistry()

	next := newState(2, 1)
	feed.Publish(next)
	require.Less(t, len(first.encoded), 300)
	require.Same(t, &first.encoded[0], &second.encoded[0], "the state was encoded twice")
	require.EqualValues(t, 1, canceled.decode(t).GetLogIndex())
	expanded := first.decode(t)
	require.NoError(t, registrydelta.Expand(expanded, base))
	expected := proto.CloneOf(next)
	expected.Registry = workerview.SelectMembers(expected.GetRegistry(), feed.Site)
	require.Len(t, expected.GetRegistry().GetMembers(), 200+29*48)
	expected.Registry.Access.ApiKeys.Keys = nil
	for _, received := range []*controlv1.DesiredState{expanded, earlier.decode(t), subscribe(&feed, core.ClusterVersion6).decode(t)} {
		require.True(t, proto.Equal(expected, received))
	}

	next = controlapi.CloneShallow(next)
	next.LogIndex++
	feed.Publish(next)
	for _, link := range []*lastMessage{earlier, first} {
		require.True(t, proto.Equal(&controlv1.DesiredState{LogIndex: 3}, link.decode(t)))
	}
}

// BenchmarkPublish changes one of 6,000 entries for 200 workers. The registries share no message, as when they come from two control nodes.
func BenchmarkPublish(b *testing.B) {
	for _, clusterVersion := range []uint32{core.ClusterVersion5, core.ClusterVersion6} {
		b.Run(fmt.Sprint("cluster_version=", clusterVersion), func(b *testing.B) {
			feed := statefeed.Feed{Site: "site00"}
			states := []*controlv1.DesiredState{newState(1, 0), newState(2, 1)}
			feed.Publish(states[1])
			var link *lastMessage
			for range 200 {
				link = subscribe(&feed, clusterVersion)
			}
			for index := 0; b.Loop(); index++ {
				feed.Publish(states[index%2])
			}
			b.ReportMetric(float64(len(link.encoded)), "bytes/worker")
		})
	}
}
