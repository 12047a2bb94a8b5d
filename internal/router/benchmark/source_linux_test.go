package benchmark

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/router/openaiwire"
	"github.com/gulmora/gulmora/internal/router/routertest"
)

const (
	defaultWorkerCount = 60
	// tokenSize is the length of a token, whose text is the time of its creation.
	tokenSize = 8
)

func appendTimestamp(buffer []byte) []byte {
	return hex.AppendEncode(buffer, binary.BigEndian.AppendUint32(make([]byte, 0, tokenSize/2), uint32(readTimestamp())))
}

func parseTimestamp(text []byte) (timestamp, error) {
	var raw [tokenSize / 2]byte
	_, err := hex.Decode(raw[:], text)
	return timestamp(binary.BigEndian.Uint32(raw[:])), err
}

// source is a site's workers. Each has its own phase, and produces one token for
// each of its streams in every step.
type source struct {
	shape    workload
	recorder *recorder
	decoders []decoder
}

type decoder struct {
	// worker is nil unless the proxy is a router.
	worker atomic.Pointer[routertest.Worker]

	mutex     sync.Mutex
	streams   []*sourceStream
	isStopped bool
}

type sourceStream struct {
	sendToken func(token []byte)
	// endStep follows the step's last sendToken.
	endStep        func(isFinished bool)
	remainingCount int
}

func startSource(b *testing.B, shape workload, recorder *recorder) *source {
	started := &source{shape: shape, recorder: recorder, decoders: make([]decoder, cmp.Or(shape.workerCount, defaultWorkerCount))}
	for index := range started.decoders {
		go func() {
			time.Sleep(shape.tokenInterval * time.Duration(index) / time.Duration(len(started.decoders)))
			for ticks := time.Tick(shape.tokenInterval); b.Context().Err() == nil; <-ticks {
				started.decoders[index].runStep()
			}
			started.decoders[index].finishStreams()
		}()
	}
	return started
}

func (d *decoder) finishStreams() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, stream := range d.streams {
		stream.endStep(true)
	}
	d.isStopped = true
}

func (d *decoder) runStep() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	token := make([]byte, 0, tokenSize)
	load := 0
	for _, stream := range d.streams {
		stream.sendToken(appendTimestamp(token))
		if stream.remainingCount--; stream.remainingCount > 0 {
			load++
		}
	}
	if load != len(d.streams) {
		d.publishLoad(load)
	}
	d.streams = slices.DeleteFunc(d.streams, func(stream *sourceStream) bool {
		stream.endStep(stream.remainingCount == 0)
		return stream.remainingCount == 0
	})
}

// publishLoad gives the link the heartbeats of a real worker.
func (d *decoder) publishLoad(streamCount int) {
	if worker := d.worker.Load(); worker != nil {
		worker.PublishLoad(streamCount)
	}
}

// addStream takes a request whose ID is the time at which the client started it.
func (s *source) addStream(workerIndex int, requestID string, stream *sourceStream) {
	sentAt, _ := parseTimestamp([]byte(requestID))
	s.recorder.Load().requestLatency.recordSince(sentAt)
	stream.remainingCount = s.shape.outputTokenCount
	decoder := &s.decoders[workerIndex]
	decoder.mutex.Lock()
	defer decoder.mutex.Unlock()
	decoder.streams = append(decoder.streams, stream)
	decoder.publishLoad(len(decoder.streams))
	if decoder.isStopped {
		stream.endStep(true)
	}
}

// serveRouter serves a request that arrived over a worker link.
func (s *source) serveRouter(workerIndex int, stream *routertest.Stream) {
	stream.Request.Body = nil // The scripted worker retains the request.
	s.addStream(workerIndex, stream.Request.GetRequestId(), &sourceStream{sendToken: stream.QueueToken, endStep: func(isFinished bool) {
		if isFinished {
			stream.Finish()
		} else {
			stream.SendTokens()
		}
	}})
}

func (s *source) newEncoder() openaiwire.Encoder {
	return openaiwire.NewEncoder(openaiwire.Response{
		Endpoint:   workerv1.Endpoint_ENDPOINT_CHAT_COMPLETIONS,
		ID:         strings.Repeat("X", 26),
		Model:      "gulmora",
		CreatedAt:  time.Now(),
		IsStreamed: !s.shape.isUnstreamed,
	})
}

// ServeHTTP is the upstream of nginx. It sends the bytes that a router sends.
func (s *source) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if _, err := io.Copy(io.Discard, request.Body); err != nil || request.Method != http.MethodPost {
		return
	}
	encoder := s.newEncoder()
	var unsent []byte
	finished := make(chan struct{})
	s.addStream(rand.IntN(len(s.decoders)), request.Header.Get("X-Request-Id"), &sourceStream{
		sendToken: func(token []byte) {
			if unsent = encoder.AppendText(unsent, token); !s.shape.isUnstreamed {
				_, _ = writer.Write(unsent)
				writer.(http.Flusher).Flush()
				unsent = unsent[:0]
			}
		},
		endStep: func(isFinished bool) {
			if isFinished {
				close(finished)
			}
		},
	})
	<-finished
	_, _ = writer.Write(encoder.AppendEnd(unsent, &workerv1.End{FinishReason: "length"}))
}
