package push

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/model/manifest"
)

const (
	renewalInterval = time.Second
	// abortTimeout bounds the abort after a failed push. Without it, the leader aborts once the renewals have stopped.
	abortTimeout = 5 * time.Second
)

// RolloutControl is the part of the control client that a push with a rollout also uses.
type RolloutControl interface {
	Execute(ctx context.Context, command *controlv1.Command) (*controlv1.Rollout, error)
	RenewUpload(ctx context.Context, rolloutID uint64) (*controlv1.Rollout, error)
}

// RolloutRequest describes the rollout of a pushed version.
type RolloutRequest struct {
	Control RolloutControl
	Options *controlv1.RolloutOptions
	// ReportRollout, if set, receives the rollout's states during the upload.
	ReportRollout func(*controlv1.Rollout)
}

// AbortError reports a push that has ended with its rollout.
type AbortError struct{ Rollout *controlv1.Rollout }

func (e AbortError) Error() string {
	return fmt.Sprintf("the rollout of %s is aborted: %s", e.Rollout.GetVersion(), e.Rollout.GetReason())
}

// PublishAndRollOut is Publish with a rollout that stages the version during the upload. It returns that rollout
// as it started, once the push has ended. Before the registration, the failure of either one ends the other.
func (c Client) PublishAndRollOut(ctx context.Context, request Request, rolloutRequest RolloutRequest) (*manifest.Manifest, *controlv1.Rollout, error) {
	p, err := c.preparePublication(ctx, request)
	if err != nil {
		return nil, nil, err
	}
	m, start := p.model.Manifest, &controlv1.StartRollout{Version: string(request.Name), Options: rolloutRequest.Options}
	command := &controlv1.Command{Operation: &controlv1.Command_StartRollout{StartRollout: start}}
	if p.clusterVersion < core.ClusterVersion6 {
		if err := p.storeAndConfirm(ctx); err != nil {
			return nil, nil, err
		}
		rollout, err := rolloutRequest.Control.Execute(ctx, command)
		return m, rollout, err
	}
	digest := m.Digest()
	start.Upload = &controlv1.Upload{Digest: digest[:], SizeBytes: m.TotalBytes()}
	rollout, err := rolloutRequest.Control.Execute(ctx, command)
	switch {
	case err != nil:
		return nil, nil, err
	case rollout.GetUpload() == nil:
		err = p.storeAndConfirm(ctx) // The version is registered, so this is a repair.
	default:
		if err := rolloutRequest.runUpload(ctx, rollout.GetId(), p.storeAndRegister); err != nil {
			return nil, nil, err
		}
		err = p.confirmRegistration(ctx)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%w\nThe version is registered, so its rollout continues: see `gulmora rollout status`", err)
	}
	return m, rollout, nil
}

// runUpload calls upload while it keeps the rollout from expiring, and aborts the rollout if upload fails.
func (r RolloutRequest) runUpload(ctx context.Context, rolloutID uint64, upload func(context.Context) error) error {
	uploadCtx, cancelUpload := context.WithCancelCause(ctx)
	var renewals sync.WaitGroup
	renewals.Go(func() { cancelUpload(r.renewUpload(uploadCtx, rolloutID)) })
	err := upload(uploadCtx)
	cancelUpload(err)
	renewals.Wait()
	if err == nil {
		return nil
	}
	err = context.Cause(uploadCtx)
	if _, isAborted := errors.AsType[AbortError](err); isAborted {
		return err
	}
	abortCtx, cancelAbort := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
	defer cancelAbort()
	abort := &controlv1.AbortRollout{RolloutId: rolloutID, Reason: fmt.Sprintf("its push failed: %.800v; %s", err, controlapi.UploadRemedy)}
	aborted, abortErr := r.Control.Execute(abortCtx, &controlv1.Command{Operation: &controlv1.Command_AbortRollout{AbortRollout: abort}})
	if abortErr != nil {
		return fmt.Errorf("%w\nThe abort of its rollout failed too; see `gulmora rollout status`: %w", err, abortErr)
	}
	return AbortError{aborted}
}

// renewUpload returns when the rollout has aborted, or ctx ends. It outlasts any outage of the control group.
func (r RolloutRequest) renewUpload(ctx context.Context, rolloutID uint64) error {
	for {
		rollout, err := r.Control.RenewUpload(ctx, rolloutID)
		if rollout.GetUpload() != nil && rollout.GetEnded() != nil {
			return AbortError{rollout}
		}
		if err == nil && r.ReportRollout != nil {
			r.ReportRollout(rollout)
		}
		if err := backoff.Sleep(ctx, renewalInterval); err != nil {
			return err
		}
	}
}
