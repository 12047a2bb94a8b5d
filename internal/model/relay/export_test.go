package relay

import (
	"context"
	"time"

	"github.com/gulmora/gulmora/internal/core"
)

// DialAndReject connects to member as a source that stops during the dial, and returns the dial's error.
func (s *Service) DialAndReject(ctx context.Context, member core.Member) (dialErr error) {
	src := &source{service: s, member: member}
	src.dialAndReceive(ctx, func(_ time.Duration, err error) bool {
		dialErr = err
		return false
	})
	return dialErr
}
