package conformance

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/worker/engine"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
	"github.com/gulmora/gulmora/internal/worker/engine/fake"
)

// faultyInstance changes the requests of the fake engine, and their last events.
type faultyInstance struct {
	engine.Instance
	changeRequest func(*workerv1.Request)
	changeEnd     func(*workerv1.Request, *workerv1.End)
}

type faultySink struct {
	engine.Sink
	changeEnd func(*workerv1.End)
}

func (s faultySink) End(end *workerv1.End) {
	s.changeEnd(end)
	s.Sink.End(end)
}

func (i faultyInstance) StartStream(ctx context.Context, request *workerv1.Request, sink engine.Sink) {
	if request = proto.CloneOf(request); i.changeRequest != nil {
		i.changeRequest(request)
	}
	if i.changeEnd != nil {
		sink = faultySink{sink, func(end *workerv1.End) { i.changeEnd(request, end) }}
	}
	i.Instance.StartStream(ctx, request, sink)
}

func TestEachWrongCountAndContinuationIsFound(t *testing.T) {
	slowtest.SkipIfShort(t)
	healthy, err := fake.New(fake.DefaultConfig(), nil).Load(t.Context(), enginetest.Files{"weights": {1}}.StageComplete(t, enginetest.OpenStore(t)))
	require.NoError(t, err)
	t.Cleanup(healthy.Close)
	changeEnd := func(change func(*workerv1.Request, *workerv1.End)) faultyInstance {
		return faultyInstance{Instance: healthy, changeEnd: change}
	}
	for expected, test := range map[string]struct {
		check    func(context.Context, engine.Instance, workerv1.Endpoint) (string, error)
		instance faultyInstance
	}{
		"reports 0 prompt tokens":   {CheckUsage, changeEnd(func(_ *workerv1.Request, end *workerv1.End) { end.PromptTokenCount = 0 })},
		"25 completion tokens for":  {CheckUsage, changeEnd(func(_ *workerv1.Request, end *workerv1.End) { end.CompletionTokenCount++ })},
		"sent 24 tokens":            {CheckUsage, changeEnd(func(_ *workerv1.Request, end *workerv1.End) { end.CompletionTokenCount-- })},
		"a canceled stream would":   {CheckUsage, changeEnd(func(_ *workerv1.Request, end *workerv1.End) { end.PromptTokenCount++ })},
		"reports 999 cached tokens": {CheckUsage, changeEnd(func(_ *workerv1.Request, end *workerv1.End) { end.CachedTokenCount = new(uint32(999)) })},
		"a stream has 0 prompt": {CheckUsage, changeEnd(func(request *workerv1.Request, end *workerv1.End) {
			if request.IsStreamed {
				end.PromptTokenCount = 0
			}
		})},
		"23 completion tokens": {CheckResumption, changeEnd(func(request *workerv1.Request, end *workerv1.End) {
			end.CompletionTokenCount -= request.ResumeTokenCount
		})},
		"resumes after 1 tokens is": {CheckResumption, faultyInstance{Instance: healthy, changeRequest: func(request *workerv1.Request) {
			if request.IsResumption {
				request.Body = []byte(`{"messages":[{"role":"system","content":"Be brief!"},{"role":"user","content":"Count from 1 to 100."}]}`)
			}
		}}},
	} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			_, err := test.check(t.Context(), healthy, workerv1.Endpoint_ENDPOINT_CHAT_COMPLETIONS)
			require.NoError(t, err)
			_, err = test.check(t.Context(), test.instance, workerv1.Endpoint_ENDPOINT_CHAT_COMPLETIONS)
			require.ErrorContains(t, err, expected)
		})
	}
}
