// Package resolvertest runs a nameserver on loopback.
package resolvertest

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/dns/dnsmessage"
)

// Behavior is how a Nameserver answers for every name. The zero value says that no name exists.
type Behavior struct {
	// Addresses are IPv4.
	Addresses []string
	Delay     time.Duration
	// IsSilent drops every query, and DropsAAAA those of that type. IsFailing answers with SERVFAIL.
	IsSilent, DropsAAAA, IsFailing bool
}

// Nameserver is safe for concurrent use.
type Nameserver struct {
	// Address is a UDP host:port.
	Address  string
	behavior atomic.Pointer[Behavior]
}

// StartNameserver returns a Nameserver that stops with the test.
func StartNameserver(t *testing.T, behavior Behavior) *Nameserver {
	listener, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	server := &Nameserver{Address: listener.LocalAddr().String()}
	server.SetBehavior(behavior)
	go func() {
		for buffer := make([]byte, 2048); ; {
			byteCount, client, err := listener.ReadFrom(buffer)
			if err != nil {
				return
			}
			current := server.behavior.Load()
			if response := current.encodeResponse(buffer[:byteCount]); response != nil {
				time.AfterFunc(current.Delay, func() { _, _ = listener.WriteTo(response, client) })
			}
		}
	}()
	return server
}

// SetBehavior applies to later queries.
func (s *Nameserver) SetBehavior(behavior Behavior) { s.behavior.Store(&behavior) }

// SetAsDefault sends the queries of net.DefaultResolver to s until the test ends. The test must not be parallel.
func (s *Nameserver) SetAsDefault(t *testing.T) {
	original := net.DefaultResolver
	t.Cleanup(func() { net.DefaultResolver = original })
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return (&net.Dialer{Resolver: original}).DialContext(ctx, "udp", s.Address)
	}}
}

func (b *Behavior) encodeResponse(query []byte) []byte {
	var message dnsmessage.Message
	if b.IsSilent || message.Unpack(query) != nil || len(message.Questions) != 1 {
		return nil
	}
	message.Response, message.RecursionAvailable, message.Additionals = true, true, nil
	switch question := message.Questions[0]; {
	case b.DropsAAAA && question.Type == dnsmessage.TypeAAAA:
		return nil
	case b.IsFailing:
		message.RCode = dnsmessage.RCodeServerFailure
	case len(b.Addresses) == 0:
		message.RCode = dnsmessage.RCodeNameError
	case question.Type == dnsmessage.TypeA:
		for _, address := range b.Addresses {
			message.Answers = append(message.Answers, dnsmessage.Resource{
				Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class, TTL: 1},
				Body:   &dnsmessage.AResource{A: netip.MustParseAddr(address).As4()},
			})
		}
	}
	response, _ := message.Pack() // It has only what Unpack accepted, and addresses.
	return response
}
