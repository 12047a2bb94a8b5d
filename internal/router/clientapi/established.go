package clientapi

import (
	"net/netip"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/router/admission"
)

// creditsPerConnection covers short responses in a cutover's pause, which take four times as long, and as
// much traffic again from a lost site's clients behind the same proxy (journal/overload.md).
const creditsPerConnection = 6

// establishedClients lets each source address add to the connections that it had before an overload, because
// slower responses make the same traffic need more of them. Credits bound what a flood from such an address gains.
type establishedClients struct {
	gate    *admission.Gate
	sockets *socketSet

	mutex sync.Mutex
	// creditCounts has the further connections of each address, for as long as the gate has this cutoff.
	cutoff       time.Time
	creditCounts map[netip.Addr]int
}

// tryEstablish gives source a credit of its address, unless it has one or predates the present overload.
func (c *establishedClients) tryEstablish(source *socket) (isEstablished bool) {
	cutoff, _ := c.gate.GetEstablishedCutoff()
	if source.acceptedAt.Before(cutoff) || source.hasCredit.Load() {
		return true
	}
	source.hasCredit.Store(c.takeCredit(source.address))
	return source.hasCredit.Load()
}

// takeCredit returns false while the gate is idle. It does not wait for an overload to be
// measured, because the handshakes that are queued by then would starve behind the later ones.
func (c *establishedClients) takeCredit(address netip.Addr) bool {
	cutoff, isContended := c.gate.GetEstablishedCutoff()
	if !isContended {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !cutoff.Equal(c.cutoff) {
		c.cutoff, c.creditCounts = cutoff, countCredits(c.sockets.listSockets(), cutoff)
	}
	if c.creditCounts[address] == 0 {
		return false
	}
	c.creditCounts[address]--
	return true
}

// countCredits counts an address's idle connections as one, because they carry no traffic that could need more.
func countCredits(sockets []*socket, cutoff time.Time) map[netip.Addr]int {
	creditCounts, hasIdleSocket := map[netip.Addr]int{}, map[netip.Addr]bool{}
	for _, open := range sockets {
		switch {
		case open.isIdleSince(cutoff):
			hasIdleSocket[open.address] = true
		case open.acceptedAt.Before(cutoff):
			creditCounts[open.address] += creditsPerConnection
		}
	}
	for address := range hasIdleSocket {
		creditCounts[address] += creditsPerConnection
	}
	return creditCounts
}
