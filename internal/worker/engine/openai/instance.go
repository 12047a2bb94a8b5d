package openai

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/net/streamlink"
	"github.com/gulmora/gulmora/internal/node/subprocess"
	"github.com/gulmora/gulmora/internal/worker/engine"
	"github.com/gulmora/gulmora/internal/worker/engine/health"
)

const monitorInterval = 500 * time.Millisecond

// instance is a server while it holds one version.
type instance struct {
	*server
	files  *store.Snapshot
	failed chan error
	// lifetime ends when the instance gives up its server.
	lifetime    context.Context
	endLifetime context.CancelFunc
	// requests is read-locked by each open request.
	requests sync.RWMutex
}

var (
	_ health.Server    = (*instance)(nil)
	_ engine.Swappable = (*instance)(nil)
	_ engine.Sleepable = (*instance)(nil)
)

func newInstance(loaded *server, files *store.Snapshot) *instance {
	i := &instance{server: loaded, files: files}
	i.lifetime, i.endLifetime = context.WithCancel(context.Background())
	i.failed = i.monitorFailure(i.lifetime, files.CheckUnchanged)
	return i
}

// StartStream implements engine.Instance.
func (i *instance) StartStream(ctx context.Context, request *workerv1.Request, sink engine.Sink) {
	go func() {
		if err := i.useServer(ctx, func(ctx context.Context) error { i.runRequest(ctx, request, sink); return nil }); err != nil {
			sink.End(streamlink.NewFailure(workerv1.ErrorCode_ERROR_CODE_NOT_LOADED, err.Error()))
			sink.Flush()
		}
	}()
}

// useServer calls send unless the instance has ended. Detach cancels the call, and waits for it.
func (i *instance) useServer(ctx context.Context, send func(context.Context) error) error {
	i.requests.RLock()
	defer i.requests.RUnlock()
	if i.lifetime.Err() != nil {
		return errors.New("the engine no longer holds the version")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(i.lifetime, cancel)()
	return send(ctx)
}

// Detach implements engine.Swappable.
func (i *instance) Detach() engine.Process {
	i.endLifetime()
	i.requests.Lock()
	defer i.requests.Unlock()
	return i.server
}

func (i *instance) Close() {
	if i.lifetime.Err() == nil {
		i.server.Close()
	}
}

func (i *instance) Failed() <-chan error { return i.failed }

// CheckHealth counts as a request, because SGLang's check generates a token, which must not reach a sleeper.
func (i *instance) CheckHealth(ctx context.Context) error {
	return i.useServer(ctx, func(ctx context.Context) error {
		_, err := queryPath(ctx, i.endpoint, i.config.HealthPath)
		return err
	})
}

func (i *instance) SampleActivity() subprocess.Activity { return i.process.SampleActivity() }

// monitorFailure delivers the result of waitForFailure, unless that is nil.
func (s *server) monitorFailure(ctx context.Context, checkFiles func() error) chan error {
	failed := make(chan error, 1)
	go func() {
		if err := s.waitForFailure(ctx, checkFiles); err != nil {
			failed <- err
		}
	}()
	return failed
}

// waitForFailure blocks until the server exits, its listeners change or checkFiles fails, and
// returns the cause. It returns nil when ctx ends.
func (s *server) waitForFailure(ctx context.Context, checkFiles func() error) error {
	var listenerError error
	for {
		select {
		case <-s.process.Exited():
			return s.process.describeExit()
		case <-ctx.Done():
			return nil
		case <-time.After(monitorInterval):
		}
		// A listener also closes shortly before an exit, which describes the failure better.
		if err := cmp.Or(checkFiles(), listenerError); err != nil {
			return s.process.output.annotateError(err)
		}
		if err := s.endpoint.checkUnchanged(); !errors.Is(err, errListenerQuery) {
			listenerError = err
		}
	}
}
