package consensus

import (
	"fmt"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/consensusv1"
)

// Requester is the admin's certificate that requested an override. Every message of the generation
// carries it, because the node that accepted the override may have been cut off from its revocation.
type Requester struct {
	Name                 core.NodeName
	CredentialGeneration uint64
}

func encodeRequester(requester Requester) *consensusv1.Requester {
	if requester == (Requester{}) {
		return nil
	}
	return &consensusv1.Requester{Name: string(requester.Name), CredentialGeneration: requester.CredentialGeneration}
}

func decodeRequester(requester *consensusv1.Requester) Requester {
	return Requester{Name: core.NodeName(requester.GetName()), CredentialGeneration: requester.GetCredentialGeneration()}
}

// refuseGeneration handles a message of a later generation whose requester this member's log has revoked.
func (r *Replica) refuseGeneration(message Message) {
	if r.refusedGeneration != message.Generation {
		r.refusedGeneration = message.Generation
		r.options.Logger.Error("override of a revoked admin refused", "admin", message.Requester.Name, "control", message.From, "generation", message.Generation)
	}
	if message.Poll != nil {
		report := r.buildReport(message.Poll)
		report.RefusedGeneration = message.Generation
		r.sendMessage(message.From, Message{Report: report})
	}
}

// leaveIfRefused returns to the earlier generation of message, if that has a leader and refuses this one.
// Without a leader there, this member may hold the only usable log, and waits for a valid override.
func (r *Replica) leaveIfRefused(message Message) error {
	report := message.Report
	if report.GetRefusedGeneration() != r.identity.Generation || !report.GetHasLeader() || !r.isCurrentReport(report) {
		return nil
	}
	cause := fmt.Sprintf("%s has a leader, and has revoked admin %s, who requested the override", message.From, r.identity.Requester.Name)
	r.refusedGeneration = r.identity.Generation
	return r.joinGeneration(message.Generation, message.Requester, cause)
}
