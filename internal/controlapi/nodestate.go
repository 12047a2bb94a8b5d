package controlapi

import "github.com/gulmora/gulmora/internal/gen/controlv1"

// SetNodeState sets node's state, its reason, and the Running field that follows from it.
func SetNodeState(node *controlv1.NodeStatus, state controlv1.NodeState, reason string) {
	node.State, node.Reason, node.Running = state, reason, nil
	if state != controlv1.NodeState_NODE_STATE_UNKNOWN {
		node.Running = new(state != controlv1.NodeState_NODE_STATE_UNREACHABLE && state != controlv1.NodeState_NODE_STATE_JOINING)
	}
}
