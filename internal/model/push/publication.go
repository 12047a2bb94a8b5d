package push

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/bits-and-blooms/bitset"
	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/objectstore"
)

const (
	requiredCopyCount = 2
	// maxReplacementCount is how often a push replaces copies that were lost while it completed others.
	maxReplacementCount = 3
)

// publication is the push of one hashed model.
type publication struct {
	client  Client
	request Request
	model   *manifest.HashedSource
	// clusterVersion is the fleet's before the hashing.
	clusterVersion uint32
	// holders are the uploads that have completed their origins' copies.
	holders []*upload
}

func (p *publication) storeAndConfirm(ctx context.Context) error {
	if err := p.storeAndRegister(ctx); err != nil {
		return err
	}
	return p.confirmRegistration(ctx)
}

// storeAndRegister registers the version once the required origins hold it at the same time, and the files are unchanged.
func (p *publication) storeAndRegister(ctx context.Context) error {
	for replacementCount := 0; ; replacementCount++ {
		state, err := p.client.Control.GetLatestDesiredState(ctx)
		if err != nil {
			return err
		}
		if err := p.storeCopiesAndReread(ctx, state); err != nil {
			return err
		}
		// A bucket's listing can take seconds, so it precedes the check of the copies.
		if err := p.model.CheckUnchanged(); err != nil {
			return err
		}
		if err = p.checkHolders(ctx); err == nil {
			break
		}
		if replacementCount == maxReplacementCount {
			return fmt.Errorf("the origins keep losing version %q: %w", p.request.Name, err)
		}
	}
	if err := p.client.Control.RegisterVersion(ctx, p.request.Name, p.model.Manifest.Digest(), p.model.TotalBytes()); err != nil {
		return fmt.Errorf("register version %q: %w", p.request.Name, err)
	}
	return nil
}

// confirmRegistration replaces the copies that a removal has deleted before the registration, or whose origins have left the fleet.
func (p *publication) confirmRegistration(ctx context.Context) error {
	state, err := p.client.Control.GetLatestDesiredState(ctx)
	if err == nil && findVersion(state.GetRegistry().GetVersions(), p.request.Name) == nil {
		err = fmt.Errorf("version %q was removed during the push", p.request.Name)
	}
	if err == nil {
		err = p.storeCopies(ctx, newTransfer(p, state))
	}
	if err != nil {
		return fmt.Errorf("confirm the copies after the registration; repeat the push: %w", err)
	}
	p.request.History.recordPush(p.model.Manifest.Digest(), p.request.Directory)
	return nil
}

// storeCopiesAndReread also reads the local blocks that no upload has read. In a bucket, each read names the object's revision.
func (p *publication) storeCopiesAndReread(ctx context.Context, state *controlv1.DesiredState) error {
	shared := newTransfer(p, state)
	if objectstore.IsURL(p.request.Directory) {
		return p.storeCopies(ctx, shared)
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return p.storeCopies(groupCtx, shared) })
	group.Go(func() error {
		var missing *bitset.BitSet
		select {
		case missing = <-shared.firstMissing:
		case <-groupCtx.Done():
			return groupCtx.Err()
		}
		return p.model.RereadBlocks(groupCtx, func(index int) bool { return !missing.Test(uint(index)) })
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return p.model.RereadBlocks(ctx, func(int) bool { return true })
}

// storeCopies uploads to the required number of origins concurrently, first to the earlier holders. When an
// origin fails, the next unused one replaces it.
func (p *publication) storeCopies(ctx context.Context, shared *transfer) error {
	origins := controlapi.ListMembers(shared.state.GetRegistry(), core.RoleOrigin)
	if len(origins) == 0 {
		return errors.New("the fleet has no origin: add one with `gulmora node add`")
	}
	var continued, others []*upload
	for _, origin := range origins {
		next := &upload{transfer: shared, client: p.client, origin: origin, position: controlapi.GetPosition(nil, shared.state)}
		if index := slices.IndexFunc(p.holders, func(holder *upload) bool { return holder.origin.Name == origin.Name }); index >= 0 {
			next.continueFrom(p.holders[index])
			continued = append(continued, next)
		} else {
			others = append(others, next)
		}
	}
	unused := make(chan *upload, len(origins))
	for _, next := range slices.Concat(continued, others) {
		unused <- next
	}
	close(unused)
	p.holders = make([]*upload, min(requiredCopyCount, len(origins)))
	group, ctx := errgroup.WithContext(ctx)
	for index := range p.holders {
		group.Go(func() (err error) {
			p.holders[index], err = storeOneCopy(ctx, unused)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("store version %q on %d of %d origins: %w", p.request.Name, len(p.holders), len(origins), err)
	}
	return nil
}

func storeOneCopy(ctx context.Context, unused <-chan *upload) (*upload, error) {
	var failures error
	for next := range unused {
		err := next.run(ctx)
		if err == nil || errors.Is(err, manifest.ErrSourceChanged) {
			return next, err
		}
		failures = errors.Join(failures, fmt.Errorf("origin %s: %w", next.origin.Name, err))
	}
	return nil, cmp.Or(failures, errors.New("every other origin failed"))
}

// checkHolders fails if a holder has lost its copy or left the fleet, or if the fleet has got its second origin. One copy
// can be complete long before the other, and a rollout can commit directly after the registration.
func (p *publication) checkHolders(ctx context.Context) error {
	var checks errgroup.Group
	for _, holder := range p.holders {
		checks.Go(func() error {
			if _, err := holder.fetchState(ctx); err != nil || !holder.lastCopy.GetComplete() {
				return errors.Join(fmt.Errorf("origin %s has no complete copy", holder.origin.Name), removeErrorCode(err))
			}
			return nil
		})
	}
	state, err := p.client.Control.GetLatestDesiredState(ctx)
	origins := controlapi.ListMembers(state.GetRegistry(), core.RoleOrigin)
	hasLeft := func(holder *upload) bool { return !slices.Contains(origins, holder.origin) }
	if err == nil && (slices.ContainsFunc(p.holders, hasLeft) || len(p.holders) < min(requiredCopyCount, len(origins))) {
		err = errors.New("the fleet's origins have changed")
	}
	return errors.Join(err, checks.Wait())
}
