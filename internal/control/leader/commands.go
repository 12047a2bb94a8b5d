package leader

import (
	"cmp"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/core"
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
	command, err := c.applyRolloutDefaults(request.GetCommand())
	if err != nil {
		reply(nil, RejectionError{err})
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
			reply(&controlv1.ExecuteResponse{Rollout: proto.CloneOf(outcome.rollout)}, nil)
		},
	})
}

// applyRolloutDefaults gives a start command the fleet's canary and bake, unless it has its own.
func (c *Coordinator) applyRolloutDefaults(command *controlv1.Command) (*controlv1.Command, error) {
	if command.GetStartRollout() == nil {
		return command, nil
	}
	command = proto.CloneOf(command)
	options := cmp.Or(command.GetStartRollout().GetOptions(), &controlv1.RolloutOptions{})
	options.CanaryShare = cmp.Or(options.CanaryShare, new(float64(c.config.Canary)))
	bakeTime := c.config.Bake
	if options.GetCanaryShare() > 0 {
		bakeTime = cmp.Or(bakeTime, defaultCanaryBakeTime)
	}
	options.Bake = cmp.Or(options.Bake, durationpb.New(bakeTime))
	command.GetStartRollout().Options = options
	if options.GetCanaryShare() == 0 && options.GetBake().AsDuration() == 0 {
		return command, nil
	}
	return command, c.state.RequireClusterVersion(core.ClusterVersion3, "a canary or a bake")
}

func (s step) proposeCommands() {
	commands := s.queuedCommands
	s.queuedCommands = nil
	for _, command := range commands {
		s.propose(command)
	}
}
