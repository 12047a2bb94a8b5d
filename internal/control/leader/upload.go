package leader

import (
	"fmt"
	"strings"
	"time"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// uploadTimeout is how long a rollout outlasts the last renewal of its upload. It covers a client's search for a new leader.
const uploadTimeout = 15 * time.Second

// uploadRenewal is the last sign that the push of a rollout was running.
type uploadRenewal struct {
	rolloutID  uint64
	receivedAt clock.Instant
}

// RenewUpload postpones the abort of a rollout that awaits its upload, and returns that rollout in any state.
func (c *Coordinator) RenewUpload(rolloutID uint64) (*controlv1.Rollout, error) {
	// A deposed leader may not know of a rollout that its successor has started.
	if c.leader == nil || rolloutID > c.state.GetDesiredState().GetLogIndex() {
		return nil, consensus.ErrNotLeader
	}
	rollout, now := c.state.FindRollout(rolloutID), c.readClock()
	if rollout == nil {
		return nil, RejectionError{fmt.Errorf("rollout %d is not in the history", rolloutID)}
	}
	if rollout == c.state.GetUploadingRollout() {
		c.upload = uploadRenewal{rolloutID, now}
	}
	return c.leader.copyRollout(rollout, now), nil
}

// abortAbandonedUpload gives a repeated command, and a new or starved leader, a full uploadTimeout.
func (s step) abortAbandonedUpload() {
	switch uploading := s.state.GetUploadingRollout(); {
	case uploading == nil:
	case uploading.GetId() != s.upload.rolloutID:
		s.upload = uploadRenewal{uploading.GetId(), s.now}
	case s.now.Sub(max(s.upload.receivedAt, s.electedAt, s.rolloutAppendedAt)) >= uploadTimeout:
		s.proposeAbort(uploading, fmt.Sprintf("its push has been silent for %v; %s", uploadTimeout, controlapi.UploadRemedy))
	}
}

// explainUpload prefixes the reason of a rollout that awaits its upload.
func explainUpload(described *controlv1.Rollout) {
	if described.GetUpload() != nil && described.GetEnded() == nil {
		described.Reason = strings.TrimSuffix("waiting until the origins have stored the upload; "+described.GetReason(), "; ")
	}
}
