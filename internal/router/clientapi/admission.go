package clientapi

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/net/rawsocket"
	"github.com/gulmora/gulmora/internal/router/admission"
)

const (
	// The processor time of a refusal, of each discarded KiB of its body, and of a rejected connection (journal/overload.md).
	refusalCost    = 40 * time.Microsecond
	discardCost    = 500 * time.Nanosecond
	rejectionCost  = 35 * time.Microsecond
	largeBodyStart = 64 * units.KiB
	// maxDiscardedSize is the largest refused body that is read in order to keep its HTTP/1.1 connection.
	maxDiscardedSize = 1 * units.MiB
	// reservedHandshakeRate, for each second, lets some new clients in even while requests fill the processors.
	reservedHandshakeRate = 20
)

var errHandshakeRefused = errors.New("the router is overloaded, or the client has left")

func newOverloadError() *apiError {
	return newAPIError(http.StatusServiceUnavailable, codeOverloaded, "the router has more requests than its processors can serve")
}

// rankRequest needs only the headers.
func (s *Server) rankRequest(request *http.Request, priority core.Priority, source *socket) admission.Rank {
	switch {
	case priority == core.PriorityLow:
		return admission.RankLow
	case priority == core.PriorityHigh:
		return admission.RankHigh
	case request.ContentLength >= int64(largeBodyStart) || request.Header.Get("Content-Encoding") != "":
		return admission.RankLargeBody
	}
	isEstablished := s.established.tryEstablish(source)
	if isEstablished {
		return admission.RankNormal
	}
	return admission.RankNewClient
}

// rankReads makes the rest of an HTTP/1.1 body arrive in turns of rank.
func (s *Server) rankReads(request *http.Request, source *socket, rank admission.Rank) {
	if request.ProtoMajor == 1 {
		source.readGate, source.rank, source.bodySize = s.gate, rank, 0
	}
}

// paceRefusal precedes the response to a request that overload has refused. On HTTP/1.1 it reads
// the body if that keeps the connection usable, because the client would otherwise open another.
func (s *Server) paceRefusal(header http.Header, request *http.Request) {
	size := units.Bytes(request.ContentLength)
	switch {
	case request.ProtoMajor == 2:
		_ = request.Body.Close()
	case size >= 0 && size <= maxDiscardedSize && request.Header.Get("Expect") == "":
		_, _ = io.Copy(io.Discard, request.Body)
	default:
		size = 0
	}
	// A plaintext connection is cheap to replace, and its replacement is cheaper to refuse.
	if request.ProtoMajor == 1 && s.options.TLS == nil && s.gate.Refusals.IsExhausted() {
		header.Set("Connection", "close")
	}
	time.Sleep(s.gate.Refusals.Charge(refusalCost + time.Duration(min(size, maxDiscardedSize)/units.KiB)*discardCost))
}

// admitConnection reports whether to serve a new connection. Without TLS one costs little,
// so its request gets a refusal of its own for as long as the router can afford those.
func (s *Server) admitConnection(hasCredit bool) (rank admission.Rank, isAdmitted bool) {
	switch {
	case hasCredit:
		return admission.RankEstablishedHandshake, true
	case s.gate.Refusals.IsExhausted() && s.gate.IsOverloaded():
		return 0, false
	}
	isAdmitted = s.options.TLS == nil || s.gate.Admit(admission.RankHandshake)
	if isAdmitted {
		return admission.RankHandshake, true
	}
	return admission.RankHigh, s.reservedHandshakes.Allow()
}

// rejectConnection blocks the accept loop if rejections exceed their share. The kernel's queue then holds or drops the rest.
func (s *Server) rejectConnection(pending rawsocket.Pending) {
	pacer, response := s.gate.PlaintextRejections, s.plaintextRejection
	if s.options.TLS != nil {
		pacer, response = s.gate.TLSRejections, nil
	}
	pending.Reject(response)
	s.options.Usage.RecordRejectedConnection(codeOverloaded)
	time.Sleep(pacer.Charge(rejectionCost))
}

func encodeRejection() []byte {
	refusal, header := newOverloadError(), http.Header{}
	body := refusal.encodeResponse(header)
	header.Del("Retry-After-Ms") // Every client would get the same value.
	var encoded bytes.Buffer
	_ = (&http.Response{
		StatusCode: refusal.status, ProtoMajor: 1, ProtoMinor: 1, Header: header, Close: true,
		ContentLength: int64(len(body)), Body: io.NopCloser(bytes.NewReader(body)),
	}).Write(&encoded)
	return encoded.Bytes()
}

// withHandshakeTurns returns a copy of config whose handshakes wait for a turn once the
// client's hello has arrived. The socket ends the turn when the handshake reads again.
func (s *Server) withHandshakeTurns(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		source, hasTurn := findSocket(hello.Conn), false
		// The overload may have become known after the accept.
		isPromoted := source.rank == admission.RankHandshake && s.established.tryEstablish(source)
		if isPromoted {
			source.rank = admission.RankEstablishedHandshake
		}
		// One pass of the accept loop can admit more than the queue holds. Credits have their own bound.
		isAdmitted := source.hasCredit.Load() || s.gate.Admit(source.rank)
		if isAdmitted {
			source.handshakeTurn, hasTurn = s.gate.TakeTurn(source.rank)
		}
		if !hasTurn || rawsocket.PeekInput(source) == rawsocket.InputClosed {
			return nil, errHandshakeRefused
		}
		return nil, nil
	}
	return config
}

// findSocket requires a connection of this server.
func findSocket(conn net.Conn) *socket {
	switch conn := conn.(type) {
	case *socket:
		return conn
	case tlsSocket:
		return conn.socket
	default:
		return findSocket(conn.(netConnWrapper).NetConn())
	}
}

// netConnWrapper is an HTTP server's connection or ResponseWriter.
type netConnWrapper interface{ NetConn() net.Conn }
