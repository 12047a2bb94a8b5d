package streamlink

// ProbeLag returns the earlier calls whose probe the Client has yet to read, and sends a probe if that is 0.
// Unlike silence, that also shows a Client which sends, but falls behind. It requires HasReceivedClaim.
func (s *Session) ProbeLag() (unansweredCount int) {
	unansweredCount = int(s.unansweredProbeCount.Add(1)) - 1
	if unansweredCount == 0 {
		s.sendLagProbe()
	}
	return unansweredCount
}

func (l *link) sendLagProbe() {
	l.enqueue(event{kind: eventLagProbe})
	l.Flush()
}
