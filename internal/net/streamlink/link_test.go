package streamlink

import (
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/frame"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
)

// recorder is a Receiver and a Handler that describes each call.
type recorder struct{ calls []string }

func (r *recorder) recordCall(values ...any) { r.calls = append(r.calls, fmt.Sprintf("%v", values)) }

func (r *recorder) HandleAccept(id StreamID, a *workerv1.Accept) { r.recordCall("accept", id, a.Epoch) }
func (r *recorder) HandleOutput(id StreamID, output openaiwire.Output) {
	r.recordCall("tokens", id, string(output.Data), output.TokenCount)
}
func (r *recorder) HandleSuspects(updates *workerv1.SuspectUpdates) {
	r.recordCall("suspects", len(updates.Updates))
}
func (r *recorder) HandleEnd(id StreamID, end *workerv1.End) {
	r.recordCall("end", id, end.ErrorMessage)
}
func (r *recorder) HandleBatchEnd() { r.recordCall("batch") }
func (r *recorder) HandleStart(id StreamID, request *workerv1.Request) {
	r.recordCall("start", id, string(request.Body))
}
func (r *recorder) HandleCancel(id StreamID) { r.recordCall("cancel", id) }
func (r *recorder) HandleState(encoded []byte) error {
	r.recordCall("state", encoded)
	return nil
}

// startPair runs both ends over a pipe until the test ends.
func startPair(t *testing.T, receiver Receiver, handler Handler) (*Client, *Session) {
	clientConn, sessionConn := net.Pipe()
	client, session := NewClient(clientConn, DefaultSilenceTimeout), NewSession(sessionConn)
	go func() { _ = client.Run(t.Context(), receiver) }()
	go func() { _ = session.Run(t.Context(), handler) }()
	return client, session
}

func queueTokens(session *Session, streamID StreamID, text []byte, tokenCount int) {
	session.SendOutput(streamID, openaiwire.Output{Kind: openaiwire.OutputText, TokenCount: tokenCount, Data: text})
}

func TestEventsArriveInOrderWithOneFramePerFlush(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		var receiver, handler recorder
		client, session := startPair(t, &receiver, &handler)
		require.NoError(t, client.Start(1, &workerv1.Request{Body: []byte("{}")}))
		client.Cancel(1 << 40)
		client.SendState(&workerv1.Accept{Epoch: 5})
		time.Sleep(10 * sessionFrameInterval)
		synctest.Wait()
		receiver.calls = nil // The idle Session's answers.
		session.SendAccept(1, &workerv1.Accept{Epoch: 7})
		queueTokens(session, 1, []byte("a"), 1)
		queueTokens(session, 2, []byte("bc"), 2)
		session.SendEnd(1, NewFailure(workerv1.ErrorCode_ERROR_CODE_ENGINE_FAILED, "bad\xff"))
		for range 3 {
			session.Flush()
			synctest.Wait()
		}
		require.Equal(t, []string{"[start 1 {}]", "[cancel 1099511627776]", "[state [8 5]]"}, handler.calls)
		require.Equal(t, []string{"[accept 1 7]", "[tokens 1 a 1]", "[tokens 2 bc 2]", "[end 1 bad\uFFFD]", "[batch]"}, receiver.calls)
	})
}

func TestFlushesInQuickSuccessionShareFrames(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		receiver := &tokenCounter{batches: make(chan int, 8)}
		_, session := startPair(t, receiver, &recorder{})
		for streamID := range StreamID(8) {
			queueTokens(session, streamID, []byte("a"), 1)
			session.Flush()
			time.Sleep(sessionFrameInterval / 8)
		}
		require.Equal(t, []int{1, 7}, []int{<-receiver.batches, <-receiver.batches})
	})
}

func TestIdleLinkStaysOpenAndCarriesLoad(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		client, session := startPair(t, &recorder{}, &recorder{})
		time.Sleep(2*sessionSilenceTimeout + time.Millisecond)
		session.SetLoad(42)
		time.Sleep(loadFlushDelay)
		synctest.Wait()
		require.Equal(t, 42, client.PeerLoad())
		require.LessOrEqual(t, session.SinceLastReceive(), pingInterval)
		for range 100 {
			time.Sleep(70 * time.Millisecond)
			require.LessOrEqual(t, client.SinceLastReceive(), busyHeartbeatInterval)
			require.LessOrEqual(t, session.SinceLastReceive(), busyPingInterval)
		}
		session.SetLoad(0)
		for range 100 {
			time.Sleep(70 * time.Millisecond)
			require.LessOrEqual(t, client.SinceLastReceive(), pingInterval)
		}
	})
}

func TestIdleSessionAnswersAFrameThatHasEvents(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		client, _ := startPair(t, &recorder{}, &recorder{})
		time.Sleep(pingInterval / 2)
		client.Cancel(1)
		synctest.Wait()
		require.Zero(t, client.SinceLastReceive())
	})
}

func TestFrozenPeerIsDetected(t *testing.T) {
	for load, expected := range map[byte]time.Duration{1: 1250 * time.Millisecond, 0: 2 * time.Second} {
		bubble.Run(t, func(t *testing.T) {
			conn, peer := net.Pipe()
			go func() {
				time.Sleep(time.Millisecond) // The worst case: the last frame follows a check.
				_, _ = peer.Write(frame.Append(nil, frameBatch, []byte{0, 0, 0, load}))
			}()
			startTime := time.Now()
			require.ErrorIs(t, NewClient(conn, DefaultSilenceTimeout).Run(t.Context(), &recorder{}), ErrPeerSilent)
			require.Equal(t, expected, time.Since(startTime))
		})
	}
}

func TestSlowFrameIsNotSilence(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		conn, peer := net.Pipe()
		go func() {
			defer peer.Close()
			for _, value := range frame.Append(nil, frameBatch, appendEvent(make([]byte, loadSize), event{kind: eventOutput + eventKind(openaiwire.OutputText), streamID: 1, tokenCount: 1, payload: []byte("a")})) {
				time.Sleep(DefaultSilenceTimeout / 2)
				_, _ = peer.Write([]byte{value})
			}
		}()
		var receiver recorder
		require.NotErrorIs(t, NewClient(conn, DefaultSilenceTimeout).Run(t.Context(), &receiver), ErrPeerSilent)
		require.Equal(t, []string{"[tokens 1 a 1]", "[batch]"}, receiver.calls)
	})
}

// slowReceiver takes longer than any silence timeout to handle an End.
type slowReceiver struct{ recorder }

func (r *slowReceiver) HandleEnd(id StreamID, end *workerv1.End) {
	time.Sleep(5 * DefaultSilenceTimeout)
	r.recorder.HandleEnd(id, end)
}

func TestSlowReceiverIsNotSilenceOfThePeer(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		var receiver slowReceiver
		_, session := startPair(t, &receiver, &recorder{})
		for streamID := range StreamID(2) {
			session.SendEnd(streamID, &workerv1.End{})
			session.Flush()
			time.Sleep(6 * DefaultSilenceTimeout)
		}
		synctest.Wait()
		require.Contains(t, receiver.calls, "[end 1 ]")
	})
}

// slowConn reads 1 MB a second.
type slowConn struct{ net.Conn }

func (c slowConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	time.Sleep(time.Duration(byteCount) * time.Microsecond)
	return byteCount, err
}

func TestIdleSessionIsNotSilentWhileALargeRequestArrives(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		clientConn, sessionConn := net.Pipe()
		client := NewClient(clientConn, DefaultSilenceTimeout)
		go func() { _ = client.Run(t.Context(), &recorder{}) }()
		go func() { _ = NewSession(slowConn{sessionConn}).Run(t.Context(), &recorder{}) }()
		require.NoError(t, client.Start(1, &workerv1.Request{Body: make([]byte, 5e6)}))
		for range 50 {
			time.Sleep(100 * time.Millisecond)
			require.LessOrEqual(t, client.SinceLastReceive(), busyHeartbeatInterval)
		}
		time.Sleep(pingInterval / 2)
	})
}

func TestLinkThatClosesAfterWaitUntilWrittenLosesNoEvent(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		clientConn, sessionConn := net.Pipe()
		session := NewSession(sessionConn)
		ctx, cancel := context.WithCancel(t.Context())
		go func() { _ = session.Run(ctx, &recorder{}) }()
		go func() {
			defer cancel()
			session.SendEnd(1, &workerv1.End{Body: make([]byte, 1e6)})
			session.WaitUntilWritten(ctx)
		}()

		var receiver recorder
		require.Error(t, NewClient(slowConn{clientConn}, DefaultSilenceTimeout).Run(t.Context(), &receiver))
		require.Contains(t, receiver.calls, "[end 1 ]")
	})
}

func TestFullQueueRefusesStartsButClosesASession(t *testing.T) {
	conn, peer := net.Pipe()
	large := make([]byte, batchLimit/3)

	client := NewClient(conn, DefaultSilenceTimeout)
	for range attachmentLimit/len(large) - 1 {
		require.NoError(t, client.Start(1, &workerv1.Request{Body: large}))
	}
	require.ErrorIs(t, client.Start(2, &workerv1.Request{Body: large}), ErrQueueFull)
	require.NoError(t, client.Start(3, &workerv1.Request{}))

	session := NewSession(peer)
	for range 4 {
		queueTokens(session, 1, large, 1)
	}
	require.ErrorIs(t, session.Run(t.Context(), &recorder{}), ErrQueueFull)
}

func TestLargeBodiesKeepTheOrderOfEvents(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		var handler recorder
		client, _ := startPair(t, &recorder{}, &handler)
		var expected []string
		for index, size := range []int{1, minAttachmentSize, 3 << 20, minAttachmentSize - 1, minAttachmentSize} {
			body := strings.Repeat(fmt.Sprint(index), size)
			require.NoError(t, client.Start(StreamID(index), &workerv1.Request{Body: []byte(body)}))
			expected = append(expected, fmt.Sprint([]any{"start", index, body}))
		}
		synctest.Wait()
		require.True(t, slices.Equal(expected, handler.calls))
	})
}

// tokenCounter reports the token count of each frame that has tokens.
type tokenCounter struct {
	recorder
	count   int
	batches chan int
}

func (c *tokenCounter) HandleOutput(_ StreamID, output openaiwire.Output) {
	c.count += output.TokenCount
}

func (c *tokenCounter) HandleBatchEnd() {
	if c.count > 0 {
		c.batches <- c.count
		c.count = 0
	}
}

func TestTokensAllocateNothing(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		receiver := &tokenCounter{batches: make(chan int)}
		_, session := startPair(t, receiver, &recorder{})
		text := []byte("abcdef ")
		require.Zero(t, testing.AllocsPerRun(200, func() {
			for streamID := range StreamID(600) {
				queueTokens(session, streamID, text, 1)
			}
			session.Flush()
			<-receiver.batches
			time.Sleep(sessionFrameInterval)
		}))
	})
}

func FuzzDecodeFrames(f *testing.F) {
	for kind := eventState; kind <= eventReceipt; kind++ {
		f.Add(frame.Append(nil, frameBatch, appendEvent(make([]byte, loadSize), event{kind: kind, streamID: 300, tokenCount: 1, payload: []byte{8, 5}})))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		for _, run := range []func(context.Context, net.Conn) error{
			func(ctx context.Context, conn net.Conn) error {
				return NewClient(conn, time.Minute).Run(ctx, &recorder{})
			},
			func(ctx context.Context, conn net.Conn) error { return NewSession(conn).Run(ctx, &recorder{}) },
		} {
			conn, peer := net.Pipe()
			go func() {
				_, _ = peer.Write(input)
				_ = peer.Close()
			}()
			require.NotErrorIs(t, run(t.Context(), conn), ErrPeerSilent)
			_, err := conn.Read(make([]byte, 1))
			require.ErrorIs(t, err, io.ErrClosedPipe)
		}
	})
}
