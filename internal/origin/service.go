package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/originv1"
	"github.com/gulmora/gulmora/internal/gen/originv1/originv1connect"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/push"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/net/transport"
)

const maxRequestSize = manifest.MaxEncodedSize + 1024

func (o *origin) registerHandlers() {
	releasers := core.ListReleaserRoles()
	path, handler := originv1connect.NewOriginServiceHandler(o, connect.WithReadMaxBytes(maxRequestSize))
	o.node.Server.HandleHTTP(path, releasers, handler)
	o.node.Server.HandleHTTP(originv1connect.OriginServiceListCopiesProcedure, core.ListViewerRoles(core.RoleOrigin), handler)
	o.node.Server.HandleHTTP(originv1connect.OriginServiceDiscardCopyProcedure, []core.Role{core.RoleOperator}, handler)
	o.node.Server.HandleProtocol(push.Protocol, releasers, func(_ context.Context, connection *transport.Conn) {
		if err := push.ServeStream(connection, o.writeBlock); err != nil {
			o.node.Logger.Warn("push stream failed", "operator", connection.Peer.Name, "error", err)
		}
	})
}

func (o *origin) lookupVersion(digest core.Digest) (*store.Version, error) {
	version, found := o.store.Lookup(digest)
	if !found {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("no push of version %s has begun", digest.Short()))
	}
	return version, nil
}

func (o *origin) writeBlock(block push.Block) error {
	version, err := o.lookupVersion(block.Version)
	if err != nil {
		return err
	}
	o.pushedBytes.Add(int64(len(block.Data)))
	if !block.IsCoded {
		return version.WriteBlock(block.Index, block.Data)
	}
	base, found := o.store.Lookup(block.Base)
	if !found && !block.Base.IsZero() {
		return fmt.Errorf("base version %s is not stored", block.Base.Short())
	}
	return o.relay.StoreCodedBlock(version, block.Index, base, block.Data)
}

func parseDigest(raw []byte) (core.Digest, error) {
	digest, err := core.DigestFromBytes(raw)
	if err != nil {
		return digest, connect.NewError(connect.CodeInvalidArgument, err)
	}
	return digest, nil
}

// BeginPush implements originv1connect.OriginServiceHandler.
func (o *origin) BeginPush(ctx context.Context, request *connect.Request[originv1.BeginPushRequest]) (*connect.Response[originv1.BeginPushResponse], error) {
	digest, err := parseDigest(request.Msg.GetDigest())
	if err != nil {
		return nil, err
	}
	_, existed := o.store.Lookup(digest)
	position := pushPosition{GroupID: request.Msg.GetGroupId(), LeaderID: request.Msg.GetLeaderId(), LogIndex: request.Msg.GetLogIndex()}
	version, err := o.collector.stagePush(ctx, digest, request.Msg.GetManifest(), position)
	if err == nil && existed && !request.Msg.GetSkipRehash() {
		err = version.Reverify(ctx)
	}
	switch {
	case errors.Is(err, store.ErrNoSpace):
		return nil, connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("%w; `gulmora model remove` frees space", err))
	case errors.Is(err, manifest.ErrInvalid):
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	case err != nil:
		return nil, connect.NewError(connect.CodeInternal, err)
	}
	o.node.Logger.Info("push began", "digest", digest, "operator", transport.PeerFromContext(ctx).Name)
	o.desired.addPush(digest)
	return connect.NewResponse(&originv1.BeginPushResponse{AcceptsCodedBlocks: true}), nil
}

// GetCopy implements originv1connect.OriginServiceHandler.
func (o *origin) GetCopy(_ context.Context, request *connect.Request[originv1.GetCopyRequest]) (*connect.Response[originv1.GetCopyResponse], error) {
	digest, err := parseDigest(request.Msg.GetDigest())
	if err != nil {
		return nil, err
	}
	version, err := o.lookupVersion(digest)
	if err != nil {
		return nil, err
	}
	blocks := version.GetBlockState()
	missing := blocks.Verified.Union(blocks.Pending).Complement()
	return connect.NewResponse(&originv1.GetCopyResponse{Copy: o.describeCopy(digest), MissingBlocks: missing.Words()}), nil
}

// GetManifest implements originv1connect.OriginServiceHandler.
func (o *origin) GetManifest(_ context.Context, request *connect.Request[originv1.GetManifestRequest]) (*connect.Response[originv1.GetManifestResponse], error) {
	digest, err := parseDigest(request.Msg.GetDigest())
	if err != nil {
		return nil, err
	}
	version, err := o.lookupVersion(digest)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&originv1.GetManifestResponse{Manifest: version.Manifest().Bytes()}), nil
}

// ListCopies implements originv1connect.OriginServiceHandler.
func (o *origin) ListCopies(context.Context, *connect.Request[originv1.ListCopiesRequest]) (*connect.Response[originv1.ListCopiesResponse], error) {
	return connect.NewResponse(&originv1.ListCopiesResponse{Copies: o.listCopies()}), nil
}

// listCopies describes every version that is stored or registered.
func (o *origin) listCopies() (copies []*originv1.Copy) {
	digests := collectRegisteredDigests(o.getRegistry())
	for _, version := range o.store.List() {
		digests[version.Manifest().Digest()] = true
	}
	for digest := range digests {
		stored := o.describeCopy(digest)
		if stored.GetComplete() || isBeingVerified(stored) {
			position := o.collector.pushes.getPosition(digest)
			stored.PushGroupId, stored.PushLogIndex = position.GroupID, position.LogIndex
		}
		copies = append(copies, stored)
	}
	return copies
}

// DiscardCopy implements originv1connect.OriginServiceHandler.
func (o *origin) DiscardCopy(ctx context.Context, request *connect.Request[originv1.DiscardCopyRequest]) (*connect.Response[originv1.DiscardCopyResponse], error) {
	digest, err := parseDigest(request.Msg.GetDigest())
	if err != nil {
		return nil, err
	}
	existed, err := o.collector.discardCopy(digest)
	if err != nil {
		return nil, err
	}
	o.desired.dropDiscardedCopy(digest)
	o.node.Logger.Info("copy discarded", "digest", digest, "operator", transport.PeerFromContext(ctx).Name)
	return connect.NewResponse(&originv1.DiscardCopyResponse{Existed: existed}), nil
}

// describeCopy returns the state of a version, which may be absent.
func (o *origin) describeCopy(digest core.Digest) *originv1.Copy {
	var status store.Status
	if version, found := o.store.Lookup(digest); found {
		status = version.GetStatus()
	}
	state := &originv1.Copy{
		Digest: digest[:], TotalBytes: status.TotalBytes, VerifiedBytes: status.VerifiedBytes,
		PendingBlockCount: int64(status.PendingBlockCount), Complete: status.Complete,
	}
	if status.Complete {
		return state
	}
	progress := o.relay.GetProgress(digest)
	if err := cmp.Or(status.Err, progress.Err, o.checkDisk()); err != nil {
		state.Error = err.Error()
	}
	for _, chunkIndex := range progress.UnavailableChunks {
		state.UnavailableChunks = append(state.UnavailableChunks, int64(chunkIndex))
	}
	return state
}
