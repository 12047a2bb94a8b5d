package transport

import (
	"context"
	"fmt"
	"net"

	"github.com/gulmora/gulmora/internal/net/resolver"
)

// Network is how a node listens and dials. Addresses are host:port. Production uses
// the machine's TCP stack, and tests use package memnet.
type Network interface {
	Listen(address string) (net.Listener, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// NetworkConfig adapts dialing to NAT and to machines with several addresses.
type NetworkConfig struct {
	// AddressMapFile is a YAML map from an advertised host:port to the
	// host:port that this node dials instead. Changes apply without a restart.
	AddressMapFile string `yaml:"address_map_file,omitempty"`
	// SourceIP is the local address of outgoing connections.
	SourceIP string `yaml:"source_ip,omitempty"`
	// Override replaces the machine's TCP stack, unless it is nil.
	Override Network `yaml:"-"`
}

// NewNetwork returns the Network that config selects.
func NewNetwork(config NetworkConfig) (Network, error) {
	switch sourceIP := net.ParseIP(config.SourceIP); {
	case config.Override != nil:
		return config.Override, nil
	case config.SourceIP == "":
		return &tcpNetwork{}, nil
	case sourceIP == nil:
		return nil, fmt.Errorf("network.source_ip %q is not an IP address", config.SourceIP)
	default:
		return &tcpNetwork{dialer: NewTCPDialer(sourceIP)}, nil
	}
}

// NewTCPDialer returns a plain TCP dialer whose connections come from sourceIP.
func NewTCPDialer(sourceIP net.IP) net.Dialer {
	return net.Dialer{LocalAddr: &net.TCPAddr{IP: sourceIP}, Control: deferPortSelection}
}

// tcpNetwork returns unwrapped *net.TCPConn values, whose descriptors the fast paths use.
type tcpNetwork struct{ dialer net.Dialer }

func (*tcpNetwork) Listen(address string) (net.Listener, error) { return net.Listen("tcp", address) }

func (n *tcpNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	return resolver.Default.Dial(ctx, &n.dialer, address)
}
