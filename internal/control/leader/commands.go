package leader

import (
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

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
	c.leader.queuedCommands = append(c.leader.queuedCommands, proposal{
		entry:    &controlv1.Entry{Action: c.newAction(request.GetActor()), Operation: &controlv1.Entry_Command{Command: request.GetCommand()}},
		onFailed: func(err error) { reply(nil, err) },
		onApplied: func(outcome outcome) {
			if outcome.rejection != nil {
				reply(nil, RejectionError{outcome.rejection})
				return
			}
			reply(&controlv1.ExecuteResponse{Rollout: proto.CloneOf(outcome.rollout)}, nil)
		},
	})
}

func (s step) proposeCommands() {
	commands := s.queuedCommands
	s.queuedCommands = nil
	for _, command := range commands {
		s.propose(command)
	}
}
