package router

import (
	"errors"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lease"
)

const fencePollInterval = 20 * time.Millisecond

// applyDesiredState omits the valid API keys from the dispatcher's state, which goes to every worker of the site.
func (r *router) applyDesiredState(desired *controlv1.DesiredState) {
	if registry := desired.GetRegistry(); registry.GetLogIndex() != r.workerRegistry.GetLogIndex() {
		r.node.ApplyRegistry(registry)
		r.keys.ApplyRegistry(registry)
		member := controlapi.FindMember(registry, r.node.Identity.Name)
		r.isDrained.Store(member == nil || controlapi.IsDrained(registry, member))
		r.workerRegistry = cloneShallow(registry)
		r.workerRegistry.Access = controlapi.ExtractRevocations(registry.GetAccess())
	}
	// A request reads these in the opposite order, so it cannot get the new rule without its fence.
	r.hasClientIDFence.Store(desired.GetClientIdFenceIndex() != 0)
	r.hasClientIDsOnAnyKey.Store(desired.GetClientIdsOnAnyKey())
	desired = cloneShallow(desired)
	desired.Registry = r.workerRegistry
	r.dispatcher.ApplyDesiredState(desired)
}

// waitForClientIDFence returns nil once no router can admit a request of cohort at the lower epoch of the default cohort.
// The wait ends with the other routers' leases, or with an error at the end of this one's.
func (r *router) waitForClientIDFence(cohort core.Cohort) error {
	for ; r.hasClientIDFence.Load(); time.Sleep(fencePollInterval) {
		admission, err := r.keeper.Admit(cohort)
		if errors.Is(err, lease.ErrNoLease) {
			return err
		}
		if earlier, earlierErr := r.keeper.Admit(core.DefaultCohort); err == nil && earlierErr == nil && admission.Epoch == earlier.Epoch {
			return nil
		}
	}
	return nil
}

func cloneShallow[Message proto.Message](message Message) Message {
	clone := message.ProtoReflect().New()
	message.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		clone.Set(field, value)
		return true
	})
	clone.SetUnknown(message.ProtoReflect().GetUnknown())
	return clone.Interface().(Message)
}
