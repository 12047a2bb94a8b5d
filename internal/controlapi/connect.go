package controlapi

import (
	"compress/gzip"
	"io"

	"connectrpc.com/connect"
)

const (
	// MaxMessageBytes is the size limit of a request to a control node.
	MaxMessageBytes = 4 << 20
	// MaxRenewalRequestBytes replaces it for a router's renewal. In a recovery, that has every member, key and worker's record.
	MaxRenewalRequestBytes = 64 << 20
	// LeaderHeader is the response header in which a control node names the leader.
	LeaderHeader = "Gulmora-Leader"
	// minCompressedBytes exempts ordinary renewals from compression. Registries
	// and worker reports are larger, and repetitive.
	minCompressedBytes = 1024
)

// sharedGzip gives all clients one pool of compressors. By default each client,
// which here lives for one call, allocates its own of 800 KB.
var sharedGzip = connect.WithAcceptCompression("gzip",
	func() connect.Decompressor { return &gzip.Reader{} },
	func() connect.Compressor { return gzip.NewWriter(io.Discard) })

// WithRequestCompression makes a client compress large requests.
func WithRequestCompression() connect.ClientOption {
	return connect.WithClientOptions(sharedGzip, connect.WithSendGzip(), connect.WithCompressMinBytes(minCompressedBytes))
}

// WithHandlerLimits makes a handler enforce MaxMessageBytes and compress only large responses.
func WithHandlerLimits() connect.HandlerOption {
	return connect.WithHandlerOptions(connect.WithReadMaxBytes(MaxMessageBytes), connect.WithCompressMinBytes(minCompressedBytes))
}
