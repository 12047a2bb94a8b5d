package wan

import (
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
)

// SetWindow limits the unacknowledged bytes of each connection, in each direction.
func (n *Network) SetWindow(size units.Bytes) { n.state.windowSize.Store(int64(size)) }

// SetLinkDelay sets the one-way delay from one site to another. Each segment
// gets a further random delay of up to jitter, and segments stay in order.
func (n *Network) SetLinkDelay(from, to core.SiteName, delay, jitter time.Duration) {
	link := n.getLink(from, to)
	link.delay.Store(int64(delay))
	link.jitter.Store(int64(jitter))
}

// SetLinkBandwidth caps the traffic from one site to another. 0 removes the cap.
func (n *Network) SetLinkBandwidth(from, to core.SiteName, rate units.Bandwidth) {
	n.getLink(from, to).setRate(rate)
}

// SetSiteBandwidth caps all of a site's traffic from and to other sites. 0 removes a cap.
func (n *Network) SetSiteBandwidth(site core.SiteName, ingress, egress units.Bandwidth) {
	n.getSite(site).setRates(ingress, egress)
}

// SetMachineBandwidth caps all of a machine's traffic that passes a proxy. 0 removes a cap.
func (n *Network) SetMachineBandwidth(machine core.NodeName, ingress, egress units.Bandwidth) {
	n.getMachine(machine).setRates(ingress, egress)
}

func (b *duplexBuckets) setRates(ingress, egress units.Bandwidth) {
	b.ingress.setRate(ingress)
	b.egress.setRate(egress)
}

// SetLinkBlocked silently stops or restores delivery from one site to another.
// As with TCP retransmission, data on a connection that stays open arrives
// once the link is restored. A new connection needs both directions.
func (n *Network) SetLinkBlocked(from, to core.SiteName, blocked bool) {
	n.getLink(from, to).blocked.Store(blocked)
	n.state.generation.Add(1)
}

// SetMachineBlocked silently stops or restores delivery from and to a machine.
// Peers see neither the close of its connections nor the refusal of new ones.
func (n *Network) SetMachineBlocked(machine core.NodeName, blocked bool) {
	n.getMachine(machine).blocked.Store(blocked)
	n.state.generation.Add(1)
}

// ResetConnections resets both ends of every open connection of a machine.
func (n *Network) ResetConnections(machine core.NodeName) {
	n.getMachine(machine).resetCount.Add(1)
	n.state.generation.Add(1)
}

// CorruptSegments inverts one byte in each of the next segmentCount segments that a machine sends.
func (n *Network) CorruptSegments(machine core.NodeName, segmentCount int) {
	n.getMachine(machine).pendingCorruptions.Store(int64(segmentCount))
}

// GetLinkBytes returns the bytes sent from one site to another since Create.
func (n *Network) GetLinkBytes(from, to core.SiteName) units.Bytes {
	return units.Bytes(n.getLink(from, to).byteCount.Load())
}

// GetWideAreaBytes returns the bytes that a machine has sent to and received from other sites since Create.
func (n *Network) GetWideAreaBytes(machine core.NodeName) (sent, received units.Bytes) {
	state := n.getMachine(machine)
	return units.Bytes(state.wideAreaSent.Load()), units.Bytes(state.wideAreaReceived.Load())
}
