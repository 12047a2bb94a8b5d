package benchmark

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/router/routertest"
	"github.com/gulmora/gulmora/internal/worker/engine"
	"github.com/gulmora/gulmora/internal/worker/promptload"
)

const (
	defaultWorkerCount = 60
	// tokenSize is the length of a token, whose text is the time of its creation.
	tokenSize = 8
)

var servedDigest = controlapi.GetDigest(routertest.NewVersion("v1"))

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
	// prompts is that of worker. Its cache is small, so that each new block soon replaces another.
	prompts *promptload.Tracker

	mutex     sync.Mutex
	streams   []*sourceStream
	isStopped bool
}

type sourceStream struct {
	sendToken func(token []byte)
	// endStep follows the step's last sendToken.
	endStep func(isFinished bool)
	// resumedCount is the tokens that an earlier worker produced.
	resumedCount, remainingCount int
}

func startSource(b *testing.B, shape workload, recorder *recorder) *source {
	started := &source{shape: shape, recorder: recorder, decoders: make([]decoder, cmp.Or(shape.workerCount, defaultWorkerCount))}
	for index := range started.decoders {
		started.decoders[index].prompts = promptload.NewTracker()
		started.decoders[index].prompts.AddVersion(servedDigest, engine.Capacity{CacheTokenCount: 20_000})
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
	stream.remainingCount = s.shape.outputTokenCount - stream.resumedCount
	decoder := &s.decoders[workerIndex]
	decoder.mutex.Lock()
	defer decoder.mutex.Unlock()
	if decoder.isStopped || stream.remainingCount == 0 {
		stream.endStep(true)
		return
	}
	decoder.streams = append(decoder.streams, stream)
	decoder.publishLoad(len(decoder.streams))
}

// vllmResponse encodes a chat as vLLM 0.10.2 does.
type vllmResponse struct {
	isStreamed bool
	// tokenIDs is the value of each chunk's token_ids, which a worker asks for and nginx does not.
	tokenIDs   string
	writeEvent func(data []byte)
	buffer     []byte
}

const (
	workerTokenIDs = "[10395]"

	vllmHead      = `{"id":"chatcmpl-cd9685a481bf4b2190aab0c3a56d8dd0","object":"chat.completion`
	vllmChoices   = `","created":1799400394,"model":"gulmora","choices":[{"index":0,`
	vllmChunkHead = vllmHead + ".chunk" + vllmChoices + `"delta":{`
)

func (r *vllmResponse) sendToken(token []byte) {
	if !r.isStreamed {
		r.buffer = append(r.buffer, token...)
		return
	}
	if r.buffer == nil {
		r.writeEvent([]byte(vllmChunkHead + `"role":"assistant","content":""},"logprobs":null,"finish_reason":null}],"prompt_token_ids":null}`))
	}
	r.buffer = append(append(r.buffer[:0], vllmChunkHead+`"content":"`...), token...)
	r.buffer = append(append(append(r.buffer, `"},"logprobs":null,"finish_reason":null,"token_ids":`...), r.tokenIDs...), "}]}"...)
	r.writeEvent(r.buffer)
}

// finish returns the body of an unstreamed response.
func (r *vllmResponse) finish() string {
	const choiceEnd = `},"logprobs":null,"finish_reason":"length","stop_reason":null,"token_ids":null}]`
	if r.isStreamed {
		r.writeEvent([]byte(vllmChunkHead + `"content":""` + choiceEnd + "}"))
		if r.tokenIDs == workerTokenIDs { // A worker also asks for usage.
			r.writeEvent([]byte(vllmHead + `.chunk","created":1799400394,"model":"gulmora","choices":[],"usage":{"prompt_tokens":1155,"total_tokens":1366,"completion_tokens":211}}`))
		}
		r.writeEvent([]byte(openaiwire.DoneData))
		return ""
	}
	return vllmHead + vllmChoices + `"message":{"role":"assistant","content":"` + string(r.buffer) +
		`","refusal":null,"annotations":null,"audio":null,"function_call":null,"tool_calls":[],"reasoning_content":null` + choiceEnd +
		`,"service_tier":null,"system_fingerprint":null,"usage":{"prompt_tokens":1155,"total_tokens":1366,"completion_tokens":211,` +
		`"prompt_tokens_details":null},"prompt_logprobs":null,"prompt_token_ids":null,"kv_transfer_params":null}`
}

func appendEvent(buffer, data []byte) []byte {
	return append(append(append(buffer, "data: "...), data...), "\n\n"...)
}

// serveRouter serves a request that arrived over a worker link, through a worker's engine.Relay.
func (s *source) serveRouter(workerIndex int, stream *routertest.Stream) {
	prompts := s.decoders[workerIndex].prompts
	tracked := prompts.StartRequest(stream.GetSession(), servedDigest, stream.Request)
	stream.Request.Body = nil // The scripted worker retains the request.
	relay := engine.NewRelay(stream.Request, stream, engine.VLLMTokenIDs)
	response := &vllmResponse{isStreamed: !s.shape.isUnstreamed, tokenIDs: workerTokenIDs, writeEvent: func(data []byte) {
		if end := relay.WriteEvent("", data); end != nil {
			stream.End(end)
		}
	}}
	resumedCount := int(stream.Request.GetResumeTokenCount())
	s.addStream(workerIndex, stream.Request.GetRequestId(), &sourceStream{resumedCount: resumedCount, sendToken: response.sendToken, endStep: func(isFinished bool) {
		if response.isStreamed {
			prompts.RecordTokens(tracked, 1)
		}
		if !isFinished {
			stream.Flush()
			return
		}
		prompts.EndRequest(tracked, &workerv1.End{})
		if body := response.finish(); body != "" {
			stream.End(relay.WriteBody(body))
		}
	}})
}

func newHTTPResponse(writer io.Writer, isStreamed bool, tokenIDs string) *vllmResponse {
	var event []byte
	return &vllmResponse{isStreamed: isStreamed, tokenIDs: tokenIDs, writeEvent: func(data []byte) {
		event = appendEvent(event[:0], data)
		_, _ = writer.Write(event)
	}}
}

// ServeHTTP is the upstream of nginx.
func (s *source) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	s.serveRequest(writer, request, "null")
}

func (s *source) serveRequest(writer http.ResponseWriter, request *http.Request, tokenIDs string) {
	if _, err := io.Copy(io.Discard, request.Body); err != nil || request.Method != http.MethodPost {
		return
	}
	response := newHTTPResponse(writer, !s.shape.isUnstreamed, tokenIDs)
	finished := make(chan struct{})
	s.addStream(rand.IntN(len(s.decoders)), request.Header.Get("X-Request-Id"), &sourceStream{
		sendToken: func(token []byte) {
			if response.sendToken(token); response.isStreamed {
				writer.(http.Flusher).Flush()
			}
		},
		endStep: func(isFinished bool) {
			if isFinished {
				close(finished)
			}
		},
	})
	<-finished
	_, _ = io.WriteString(writer, response.finish())
}
