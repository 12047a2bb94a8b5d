package dispatch

import (
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/router/usage"
)

// recordAttempt precedes each request to target. A relay has no usage record, so it tells the ingress router of a third site.
func (s *Stream) recordAttempt(target core.Member, isMigration bool) {
	if sink, isSpilled := s.response.sink.(*spillSink); isSpilled {
		if sink.needsRelayNotice && target.Role == core.RoleRouter {
			sink.session.link.SendAccept(sink.streamID, &workerv1.Accept{IsRelayNotice: true, Site: string(target.Site), Worker: string(target.Name)})
			sink.session.link.Flush()
		}
		return
	}
	kind := usage.AttemptStart
	switch {
	case isMigration:
		kind = usage.AttemptMigration
	case s.response.isPinned():
		kind = usage.AttemptResumption
	}
	s.attempts.AddAttempt(usage.Attempt{Kind: kind, Site: target.Site, Node: target.Name, StartedAt: time.Now()})
}

func (s *Stream) recordRelayNotice(notice *workerv1.Accept) {
	s.attempts.AddAttempt(usage.Attempt{Kind: usage.AttemptRelay, Site: core.SiteName(notice.GetSite()), Node: core.NodeName(notice.GetWorker()), StartedAt: time.Now()})
}
