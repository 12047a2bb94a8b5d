// Package loopback reserves loopback addresses for one fleet among the labs and
// tests that share a host.
//
// Addresses come in blocks. A fleet owns a block while it listens on the block's
// lock address, so the reservation outlasts node restarts and ends with the
// process. All ports are below the ephemeral ranges of Linux and macOS, so no
// outgoing connection takes the port of a stopped node.
package loopback

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
)

const (
	// firstPort is above the ports that workers give their engines.
	firstPort         = 12032
	portsPerBlock     = 256
	portBlockCount    = (32768 - firstPort) / portsPerBlock
	machinesPerSubnet = 250
	maxAttemptCount   = 1000
)

// MaxPortCount is the largest number of ports that one machine can reserve.
const MaxPortCount = portsPerBlock - 1

var localhost = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// Layout maps machines to addresses. It can be stored and reserved again.
type Layout struct {
	// PortCount is the number of ports of each machine.
	PortCount int `yaml:"port_count"`
	// Locks holds the lock address of each block. A block on 127.0.0.1 is the
	// range of ports after its lock. Any other block is a /24 subnet in which
	// each machine has its own IP address.
	Locks []netip.AddrPort `yaml:"locks"`
}

// SharesIP reports whether all machines use 127.0.0.1.
func (l Layout) SharesIP() bool { return l.Locks[0].Addr() == localhost }

// Address returns port number portIndex of machine number machineIndex.
func (l Layout) Address(machineIndex, portIndex int) netip.AddrPort {
	lock := l.Locks[machineIndex/l.machinesPerBlock()]
	indexInBlock := machineIndex % l.machinesPerBlock()
	ip, port := lock.Addr().As4(), int(lock.Port())+1+portIndex
	if l.SharesIP() {
		port += indexInBlock * l.PortCount
	} else {
		ip[3] += byte(1 + indexInBlock)
	}
	return netip.AddrPortFrom(netip.AddrFrom4(ip), uint16(port))
}

func (l Layout) machinesPerBlock() int {
	if l.SharesIP() {
		return MaxPortCount / l.PortCount
	}
	return machinesPerSubnet
}

// Reservation holds a Layout until Release.
type Reservation struct {
	Layout
	listeners []net.Listener
}

// HasSubnets reports whether the host accepts all of 127.0.0.0/8, as Linux
// does and macOS does not.
func HasSubnets() bool {
	return probePort(netip.MustParseAddrPort("127.1.0.1:0"))
}

// Reserve reserves portCount ports for each of machineCount machines. With
// shareIP they are all on 127.0.0.1.
func Reserve(machineCount, portCount int, shareIP bool) (*Reservation, error) {
	if portCount < 1 || portCount > MaxPortCount {
		return nil, fmt.Errorf("port count is %d, must be between 1 and %d", portCount, MaxPortCount)
	}
	reservation := &Reservation{Layout: Layout{PortCount: portCount}}
	for range maxAttemptCount {
		lock := drawLock(shareIP)
		listener, err := listen(lock)
		if err != nil {
			continue
		}
		if !isBlockFree(lock, portCount) {
			_ = listener.Close()
			continue
		}
		reservation.Locks = append(reservation.Locks, lock)
		reservation.listeners = append(reservation.listeners, listener)
		if len(reservation.Locks)*reservation.machinesPerBlock() >= machineCount {
			return reservation, nil
		}
	}
	reservation.Release()
	return nil, fmt.Errorf("too few free loopback addresses for %d machines with %d ports each", machineCount, portCount)
}

// ReserveLayout reserves the addresses of an earlier reservation.
func ReserveLayout(layout Layout) (*Reservation, error) {
	if len(layout.Locks) == 0 || layout.PortCount < 1 || layout.PortCount > MaxPortCount {
		return nil, errors.New("address layout has no locks or an invalid port_count")
	}
	reservation := &Reservation{Layout: layout}
	for _, lock := range layout.Locks {
		listener, err := listen(lock)
		if err != nil {
			reservation.Release()
			return nil, fmt.Errorf("another process holds the lab's addresses: %w", err)
		}
		reservation.listeners = append(reservation.listeners, listener)
	}
	return reservation, nil
}

// Release frees the addresses for other fleets.
func (r *Reservation) Release() {
	for _, listener := range r.listeners {
		_ = listener.Close()
	}
	r.listeners = nil
}

func drawLock(shareIP bool) netip.AddrPort {
	ip := localhost
	if !shareIP {
		ip = netip.AddrFrom4([4]byte{127, byte(1 + rand.IntN(254)), byte(rand.IntN(256)), 1})
	}
	return netip.AddrPortFrom(ip, uint16(firstPort+rand.IntN(portBlockCount)*portsPerBlock))
}

// isBlockFree reports whether no program listens inside the block.
func isBlockFree(lock netip.AddrPort, portCount int) bool {
	block := Layout{PortCount: portCount, Locks: []netip.AddrPort{lock}}
	if !block.SharesIP() {
		// Only a wildcard listener reaches into a subnet, and it also covers
		// the lock's IP address.
		return arePortsFree(lock, portCount)
	}
	return arePortsFree(lock, MaxPortCount)
}

func arePortsFree(lock netip.AddrPort, portCount int) bool {
	for offset := range uint16(portCount) {
		isFree := probePort(netip.AddrPortFrom(lock.Addr(), lock.Port()+1+offset))
		if !isFree {
			return false
		}
	}
	return true
}

func probePort(address netip.AddrPort) (isFree bool) {
	listener, err := listen(address)
	return err == nil && listener.Close() == nil
}

func listen(address netip.AddrPort) (net.Listener, error) {
	return net.ListenTCP("tcp4", net.TCPAddrFromAddrPort(address))
}
