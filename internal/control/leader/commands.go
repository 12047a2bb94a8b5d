package leader

import (
	"cmp"
	"fmt"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const maxReasonBytes = 1024

// RejectionError is a definite refusal: a retry has the same result. After any
// other error, the outcome of a request is unknown.
type RejectionError struct{ error }

// NewRejectionError marks cause as a definite refusal.
func NewRejectionError(cause error) error { return RejectionError{cause} }

// Execute queues an operator's command, and calls reply exactly once.
func (c *Coordinator) Execute(request *controlv1.ExecuteRequest, reply func(*controlv1.ExecuteResponse, error)) {
	if err := c.checkAcceptsRequests(); err != nil {
		reply(nil, err)
		return
	}
	command, err := c.leader.completeCommand(request.GetCommand())
	if err == nil {
		err = c.state.CheckCommand(command)
	}
	if err != nil {
		reply(nil, RejectionError{err})
		return
	}
	if err := c.leader.checkWitnessRemoval(command); err != nil {
		reply(nil, err)
		return
	}
	c.leader.queuedCommands = append(c.leader.queuedCommands, proposal{
		entry:    &controlv1.Entry{Action: c.newAction(request.GetActor()), Operation: &controlv1.Entry_Command{Command: command}},
		onFailed: func(err error) { reply(nil, err) },
		onApplied: func(outcome outcome) {
			if outcome.rejection != nil {
				reply(nil, RejectionError{outcome.rejection})
				return
			}
			response := &controlv1.ExecuteResponse{Rollout: proto.CloneOf(outcome.rollout)}
			c.leader.replyOnceSealed(command, func(err error) {
				if err != nil {
					response = nil
				}
				reply(response, err)
			})
		},
	})
}

// completeCommand returns a copy of command with the fields that depend on the leader's configuration or clock.
func (l *leader) completeCommand(command *controlv1.Command) (*controlv1.Command, error) {
	command = proto.CloneOf(command)
	switch operation := command.GetOperation().(type) {
	case *controlv1.Command_StartRollout:
		l.applyRolloutDefaults(operation.StartRollout)
	case *controlv1.Command_UndoRollout:
		if size := len(operation.UndoRollout.GetOptions().GetReason()); size > maxReasonBytes {
			return nil, fmt.Errorf("the reason has %d bytes, expected at most %d", size, maxReasonBytes)
		}
	case *controlv1.Command_PromoteRollout:
		operation.PromoteRollout.OverdueBakeRolloutId = 0
		if l.isBakeOverdue(l.readClock()) && l.state.GetClusterVersion() >= core.ClusterVersion4 {
			operation.PromoteRollout.OverdueBakeRolloutId = l.state.GetBakingRollout().GetId()
		}
	}
	return command, nil
}

// applyRolloutDefaults gives start the fleet's canary and bake, unless it has its own.
func (l *leader) applyRolloutDefaults(start *controlv1.StartRollout) {
	options := cmp.Or(start.GetOptions(), &controlv1.RolloutOptions{})
	options.CanaryShare = cmp.Or(options.CanaryShare, new(float64(l.config.Canary)))
	bakeTime := l.config.Bake
	if options.GetCanaryShare() > 0 {
		bakeTime = cmp.Or(bakeTime, defaultCanaryBakeTime)
	}
	options.Bake = cmp.Or(options.Bake, durationpb.New(bakeTime))
	start.Options = options
}

func (s step) proposeCommands() {
	commands := s.queuedCommands
	s.queuedCommands = nil
	for _, command := range commands {
		s.propose(command)
	}
}
