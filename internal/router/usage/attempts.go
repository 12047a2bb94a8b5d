package usage

import (
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
)

// maxListedAttemptCount bounds a record, because a queued request may be refused many times.
const maxListedAttemptCount = 16

// AttemptKind is why a request was sent to a node.
type AttemptKind string

const (
	// AttemptStart is any attempt before the client has a part of the response.
	AttemptStart AttemptKind = "start"
	// AttemptResumption continues a response after a failure.
	AttemptResumption AttemptKind = "resumption"
	// AttemptMigration continues a response that another attempt still serves.
	AttemptMigration AttemptKind = "migration"
	// AttemptRelay is the previous attempt, which its router has passed on to a third site.
	AttemptRelay AttemptKind = "relay"
)

// Attempt is one transfer of a request to a worker of the router's site, or to a router of another.
type Attempt struct {
	Kind      AttemptKind
	Site      core.SiteName
	Node      core.NodeName
	StartedAt time.Time
}

// AttemptLog is the attempts of one request. The zero value has none.
type AttemptLog struct {
	// listed has the first maxListedAttemptCount, and then the first to each further site.
	listed []Attempt
	count  uint32
}

// AddAttempt records attempt.
func (l *AttemptLog) AddAttempt(attempt Attempt) {
	l.count++
	if len(l.listed) < maxListedAttemptCount || !hasSite(l.listed, attempt.Site) {
		l.listed = append(l.listed, attempt)
	}
}

// ListAttempts returns the attempts that a record lists. They include every site.
func (l *AttemptLog) ListAttempts() []Attempt { return l.listed }

func hasSite(attempts []Attempt, site core.SiteName) bool {
	return slices.ContainsFunc(attempts, func(attempt Attempt) bool { return attempt.Site == site })
}

// appendFields appends the sites in the order in which they first saw the request, and the attempts.
func (l *AttemptLog) appendFields(line []byte, ingressSite core.SiteName, receivedAt time.Time) []byte {
	line = appendText(append(line, `,"sites":[`...), ingressSite)
	for index, attempt := range l.listed {
		if attempt.Site != ingressSite && !hasSite(l.listed[:index], attempt.Site) {
			line = appendText(append(line, ','), attempt.Site)
		}
	}
	line = append(appendField(append(line, ']'), "attempt_count", true, l.count, appendCount), `,"attempts":[`...)
	for index, attempt := range l.listed {
		if index > 0 {
			line = append(line, ',')
		}
		line = appendText(append(line, `{"kind":`...), attempt.Kind)
		line = appendField(line, "site", true, attempt.Site, appendText)
		line = appendField(line, "node", true, attempt.Node, appendText)
		line = append(appendField(line, "start_seconds", true, attempt.StartedAt.Sub(receivedAt), appendSeconds), '}')
	}
	return append(line, ']')
}
