package clientapi

import (
	"net"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/router/admission"
)

// creditsPerConnection covers responses that take four times as long, as short ones do in a cutover's pause.
const creditsPerConnection = 3

// establishedClients lets each source address add to the connections that it had before an overload, because
// slower responses make the same traffic need more of them. Credits bound what a flood from such an address gains.
type establishedClients struct {
	gate    *admission.Gate
	sockets *socketSet

	mutex sync.Mutex
	// creditCounts has the further connections of each address in the overload that has this cutoff.
	cutoff       time.Time
	creditCounts map[string]int
}

// isEstablished reports whether source predates the present overload, or has a credit of its address.
func (c *establishedClients) isEstablished(source *socket) bool {
	cutoff, _ := c.gate.GetEstablishedCutoff()
	if source.acceptedAt.Before(cutoff) || source.hasCredit.Load() {
		return true
	}
	source.hasCredit.Store(c.takeCredit(source))
	return source.hasCredit.Load()
}

// takeCredit returns false outside an overload.
func (c *establishedClients) takeCredit(conn net.Conn) bool {
	cutoff, isOverloaded := c.gate.GetEstablishedCutoff()
	if !isOverloaded {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !cutoff.Equal(c.cutoff) {
		c.cutoff, c.creditCounts = cutoff, map[string]int{}
		for _, open := range c.sockets.listSockets() {
			if open.acceptedAt.Before(cutoff) {
				c.creditCounts[getSourceHost(open)] += creditsPerConnection
			}
		}
	}
	host := getSourceHost(conn)
	if c.creditCounts[host] == 0 {
		return false
	}
	c.creditCounts[host]--
	return true
}

func getSourceHost(conn net.Conn) string {
	host, _, _ := net.SplitHostPort(conn.RemoteAddr().String()) // A TCP address has a port.
	return host
}
