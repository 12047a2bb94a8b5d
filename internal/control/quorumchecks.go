package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/control/leader"
	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/net/transport"
	"github.com/gulmora/gulmora/internal/node"
)

// callerCheckTimeout covers a TLS handshake and a request between any two sites.
const callerCheckTimeout = 2 * time.Second

// checkOverride refuses a caller whose revocation any reachable node knows. This node's own log and
// disk are no evidence, because an override follows their loss. It also applies checkGrantsEnded. backup may be empty.
func (s *server) checkOverride(ctx context.Context, backup []byte) error {
	registries := []*controlv1.Registry{s.prober.registry.Load()}
	if len(backup) > 0 {
		desired, err := decodeBackupState(backup)
		if err != nil {
			return connect.NewError(connect.CodeInvalidArgument, err)
		}
		var refusal error
		if err := s.group.Do(ctx, func() { refusal = s.coordinator.CheckBackupGroup(desired.GetLineage().GetGroupId()) }); err != nil || refusal != nil {
			return toConnectError(cmp.Or(err, refusal))
		}
		registries = append(registries, desired.GetRegistry())
	}
	checks, ctx := errgroup.WithContext(ctx)
	checks.Go(func() error { return s.checkCaller(ctx, registries...) })
	if s.group.GetStatus().Leader == "" {
		for _, registry := range registries {
			checks.Go(func() error { return s.checkGrantsEnded(ctx, registry) })
		}
	}
	return checks.Wait()
}

// checkGrantsEnded fails if a router of registry keeps getting leases, from control nodes that neither this one nor the operator reaches.
func (s *server) checkGrantsEnded(ctx context.Context, registry *controlv1.Registry) error {
	dialer, err := transport.NewDialer(s.node.Credentials, s.node.Config.Network)
	if err != nil {
		return toConnectError(err)
	}
	defer dialer.Close()
	if err := node.CheckGrantsEnded(ctx, dialer, controlapi.ListMembers(registry, core.RoleRouter)); err != nil {
		return connect.NewError(connect.CodeFailedPrecondition, err)
	}
	return nil
}

// checkBackup refuses the backup of a log that has lost its history, or may have. Without a leader nobody can tell.
func (s *server) checkBackup(ctx context.Context) error {
	if s.group.GetStatus().Leader == "" {
		return s.checkCaller(ctx, s.prober.registry.Load())
	}
	response, err := s.GetStatus(ctx, connect.NewRequest(&controlv1.GetStatusRequest{}))
	if err != nil {
		return err
	}
	if err := leader.CheckHistoryState(response.Msg.GetStatus().GetHistoryState()); err != nil {
		return toConnectError(err)
	}
	return nil
}

// checkCaller asks the configured control nodes and the members of registries, for at most callerCheckTimeout.
func (s *server) checkCaller(ctx context.Context, registries ...*controlv1.Registry) error {
	caller, members := transport.PeerFromContext(ctx), slices.Clone(s.node.Config.Controls)
	// Workers are last, because the timeout can end before all of them are asked.
	for _, role := range []core.Role{core.RoleControl, core.RoleRouter, core.RoleOrigin, core.RoleWorker} {
		for _, registry := range registries {
			members = append(members, controlapi.ListMembers(registry, role)...)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, callerCheckTimeout)
	defer cancel()
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(maxConcurrentCollections)
	isAsked := map[core.Member]bool{}
	for _, member := range members {
		if isAsked[member] || ctx.Err() != nil {
			continue
		}
		isAsked[member] = true
		calls.Go(func() error {
			revocations, _ := s.node.FetchRevocations(ctx, member) // A node that answers later stops the recovery.
			if caller.Generation < controlapi.FindCredential(revocations, string(caller.Name)).GetGeneration() {
				return connect.NewError(connect.CodePermissionDenied, fmt.Errorf("node %s reports that the certificate of %s is revoked", member.Name, caller))
			}
			return nil
		})
	}
	return calls.Wait()
}

// CheckBackupReplacement returns an error if existing is a backup with entries that replacement lacks.
// Both are contents of files. The message is a predicate whose subject is the existing file.
func CheckBackupReplacement(existing, replacement []byte) error {
	older, err := decodeBackupState(existing)
	if errors.Is(err, consensus.ErrCorrupt) {
		return nil
	}
	newer, newerErr := decodeBackupState(replacement)
	if err := errors.Join(err, newerErr); err != nil {
		return fmt.Errorf("cannot be compared with the new backup: %w", err)
	}
	return controlapi.CheckContinuity(controlapi.GetPosition(nil, older), newer)
}

func decodeBackupState(backup []byte) (*controlv1.DesiredState, error) {
	snapshot, err := consensus.DecodeBackupState(backup)
	if err != nil {
		return nil, err
	}
	decoded, err := state.DecodeSnapshot(snapshot)
	if err != nil {
		return nil, err
	}
	return decoded.GetDesiredState(), nil
}
