package openai

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/node/subprocess"
	"github.com/gulmora/gulmora/internal/worker/engine/health"
)

const monitorInterval = 500 * time.Millisecond

// instance is a server while it holds one version.
type instance struct {
	*server
	files  *store.Snapshot
	failed chan error
}

var _ health.Server = (*instance)(nil)

func newInstance(loaded *server, files *store.Snapshot) *instance {
	i := &instance{server: loaded, files: files, failed: make(chan error, 1)}
	go func() { i.failed <- i.waitForFailure() }()
	return i
}

func (i *instance) Failed() <-chan error { return i.failed }

func (i *instance) CheckHealth(ctx context.Context) error {
	_, err := queryPath(ctx, i.endpoint, i.config.HealthPath)
	return err
}

func (i *instance) SampleActivity() subprocess.Activity { return i.process.SampleActivity() }

// waitForFailure blocks until the server exits, or its files or listeners change, and returns the cause.
func (i *instance) waitForFailure() error {
	var listenerError error
	for {
		select {
		case <-i.process.Exited():
			return i.process.describeExit()
		case <-time.After(monitorInterval):
		}
		// A listener also closes shortly before an exit, which describes the failure better.
		if err := cmp.Or(i.files.CheckUnchanged(), listenerError); err != nil {
			return i.process.output.annotateError(err)
		}
		if err := i.endpoint.checkUnchanged(); !errors.Is(err, errListenerQuery) {
			listenerError = err
		}
	}
}
