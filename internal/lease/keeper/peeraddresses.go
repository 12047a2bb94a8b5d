package keeper

import (
	"maps"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lease/witness"
)

// peerAddressLifetime spans several calls of a router whose lease depends on the witnesses.
const peerAddressLifetime = 2 * witness.MaxExtension

// peerAddresses has the addresses that routers have advertised lately. The registry cannot change without the control
// group, but a pod can. Each connection verifies its peer's name, so a wrong address can only lose a call.
type peerAddresses map[core.NodeName]peerAddress

type peerAddress struct {
	address string
	// isRelayed means that another router has reported address.
	isRelayed bool
	expiry    clock.Instant
}

// recordCaller records the address in a call from the router called name.
func (p peerAddresses) recordCaller(now clock.Instant, name core.NodeName, address string) {
	if core.ValidateAddress(address) == nil {
		p[name] = peerAddress{address: address, expiry: now.Add(peerAddressLifetime)}
	}
}

// recordRelayed records a peer's result of listMoved, except for the routers that have called this one.
func (p peerAddresses) recordRelayed(now clock.Instant, addresses map[string]string) {
	for name, address := range addresses {
		if known := p[core.NodeName(name)]; known.isRelayed || known.expiry <= now {
			p[core.NodeName(name)] = peerAddress{address: address, isRelayed: true, expiry: now.Add(peerAddressLifetime)}
		}
	}
}

// listMoved returns the callers whose addresses differ from registry's. It omits relayed ones, which would otherwise never expire.
func (p peerAddresses) listMoved(now clock.Instant, registry *controlv1.Registry) map[string]string {
	maps.DeleteFunc(p, func(_ core.NodeName, known peerAddress) bool { return known.expiry <= now })
	moved := map[string]string{}
	for name, known := range p {
		if !known.isRelayed && known.address != controlapi.FindMember(registry, name).GetAddress() {
			moved[string(name)] = known.address
		}
	}
	return moved
}

// resolveMember returns registered with its latest known address.
func (p peerAddresses) resolveMember(now clock.Instant, registered core.Member) core.Member {
	if known := p[registered.Name]; now < known.expiry {
		registered.Address = known.address
	}
	return registered
}
