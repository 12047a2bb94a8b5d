package worker

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/net/streamlink"
)

// testRouter is the client end of one link.
type testRouter struct {
	// readDelay follows each frame.
	readDelay    atomic.Int64
	client       *streamlink.Client
	disconnect   func()
	status       atomic.Pointer[workerv1.Status]
	streams      sync.Map
	lastStreamID streamlink.StreamID
	promptLoad   atomic.Pointer[streamlink.PromptLoad]
	blockCount   atomic.Int64
	// suspects is the latest message of updates.
	suspects atomic.Pointer[workerv1.SuspectUpdates]
}

type testStream struct {
	streamID   streamlink.StreamID
	tokenCount atomic.Int64
	end        atomic.Pointer[workerv1.End]
	// text may be read once end is set.
	text []byte
}

func (s *testStream) hasEnded() bool { return s.end.Load() != nil }

func (s *testStream) getErrorCode() workerv1.ErrorCode { return s.end.Load().ErrorCode }

func (r *testRouter) startStream(test testing.TB, version *controlv1.Version, tokenCount uint32) *testStream {
	return r.sendRequest(test, &workerv1.Request{
		Epoch: 1, Digest: version.Digest, Endpoint: workerv1.Endpoint_ENDPOINT_COMPLETIONS, Body: []byte(`{"prompt":"Hi"}`), MaxTokens: tokenCount,
		ResponseId: "test", IsStreamed: true,
	})
}

func (r *testRouter) sendRequest(test testing.TB, request *workerv1.Request) *testStream {
	r.lastStreamID++
	started := &testStream{streamID: r.lastStreamID}
	r.streams.Store(started.streamID, started)
	require.NoError(test, r.client.Start(started.streamID, request))
	return started
}

func (r *testRouter) findStream(streamID streamlink.StreamID) *testStream {
	found, _ := r.streams.Load(streamID)
	return found.(*testStream)
}

func (r *testRouter) HandleAccept(streamlink.StreamID, *workerv1.Accept) {}

func (r *testRouter) HandleBatchEnd() { time.Sleep(time.Duration(r.readDelay.Load())) }

func (r *testRouter) HandleSuspects(updates *workerv1.SuspectUpdates) { r.suspects.Store(updates) }

func (r *testRouter) HandleOutput(streamID streamlink.StreamID, output openaiwire.Output) {
	open := r.findStream(streamID)
	if output.Kind == openaiwire.OutputText {
		text, _, _ := openaiwire.CutRecord(output.Data)
		open.text = append(open.text, text...)
	}
	open.tokenCount.Add(int64(output.CountNewTokens()))
}

func (r *testRouter) HandleEnd(streamID streamlink.StreamID, end *workerv1.End) {
	r.findStream(streamID).end.Store(end)
}

func (r *testRouter) HandleState(encoded []byte) error {
	status := &workerv1.Status{}
	defer r.status.Store(status)
	return proto.Unmarshal(encoded, status)
}
