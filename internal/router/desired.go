package router

import (
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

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
	desired = cloneShallow(desired)
	desired.Registry = r.workerRegistry
	r.dispatcher.ApplyDesiredState(desired)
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
