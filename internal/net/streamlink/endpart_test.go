package streamlink

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

// endCollector passes on each End.
type endCollector struct {
	recorder
	ends chan *workerv1.End
}

func (c *endCollector) HandleEnd(_ StreamID, end *workerv1.End) { c.ends <- end }

// startThrottledPair returns a link whose Client reads 1 MiB a second, and that Client's Ends.
func startThrottledPair(ctx context.Context, enablesEndParts bool) (*Session, <-chan *workerv1.End) {
	clientConn, sessionConn := net.Pipe()
	client, session := NewClient(throttledConn{clientConn}, DefaultSilenceTimeout), NewSession(sessionConn)
	if enablesEndParts {
		client.EnableEndParts()
	}
	collector := &endCollector{ends: make(chan *workerv1.End, 8)}
	go func() { _ = client.Run(ctx, collector) }()
	go func() { _ = session.Run(ctx, &recorder{}) }()
	time.Sleep(time.Second)
	return session, collector.ends
}

func TestSmallResponseOvertakesLargeOnesOnlyIfTheClientAcceptsParts(t *testing.T) {
	for _, enablesEndParts := range []bool{false, true} {
		bubble.Run(t, func(t *testing.T) {
			session, ends := startThrottledPair(t.Context(), enablesEndParts)
			var bodies [][]byte
			for index, size := range []int{4 << 20, maxUnsplitBodySize + 1, 1<<20 - 1} {
				bodies = append(bodies, make([]byte, size))
				_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(bodies[index])
				session.SendEnd(StreamID(index+1), &workerv1.End{Body: bodies[index], CompletionTokenCount: uint32(size)})
			}
			session.Flush()
			time.Sleep(time.Second)
			session.SendEnd(4, &workerv1.End{Body: []byte("small")})
			session.Flush()
			time.Sleep(100 * time.Millisecond)
			if enablesEndParts {
				require.Len(t, ends, 1)
				require.Equal(t, "small", string((<-ends).Body))
			}
			require.Empty(t, ends)
			session.WaitUntilWritten(t.Context())
			time.Sleep(100 * time.Millisecond)
			require.GreaterOrEqual(t, len(ends), len(bodies))
			for _, body := range bodies {
				end := <-ends
				require.True(t, bytes.Equal(body, end.Body))
				require.EqualValues(t, len(body), end.CompletionTokenCount)
			}
			require.Zero(t, session.queue.sealedSize)
		})
	}
}

func TestInconsistentEndPartIsMalformed(t *testing.T) {
	first := event{streamID: 1, tokenCount: 4, payload: []byte("ab")}
	for _, second := range []event{{streamID: 2, tokenCount: 4}, {streamID: 1, tokenCount: 5}, {streamID: 1, tokenCount: 4, payload: []byte("cde")}} {
		var client Client
		require.NoError(t, client.joinEndPart(first, &recorder{}))
		require.ErrorIs(t, client.joinEndPart(second, &recorder{}), errMalformedBatch)
	}
	require.ErrorIs(t, new(Client).joinEndPart(event{tokenCount: 1 << 30}, &recorder{}), errMalformedBatch)
}
