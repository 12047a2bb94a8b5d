package usage

import (
	"encoding/hex"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/gulmora/gulmora/internal/core/apikey"
	"github.com/gulmora/gulmora/internal/net/pki"
)

// appendRecord appends request's line of JSON, in which an unknown value is null.
// With encoding/json, this took half of the accounting's CPU time.
func appendRecord(line []byte, request *Request, router pki.Identity) []byte {
	isAnswered, hasPromptCount := request.Epoch != 0, request.PromptTokenCount > 0
	line = append(request.EndedAt.UTC().AppendFormat(append(line, `{"format_version":1,"time":"`...), time.RFC3339Nano), '"')
	line = appendField(line, "request_id", true, request.ID, appendText)
	line = appendField(line, "key", true, request.KeyName, appendText)
	line = appendField(line, "client", request.Client != apikey.Pseudonym{}, request.Client, appendPseudonym)
	line = appendField(line, "priority", true, request.Priority.String(), appendText)
	line = appendField(line, "router", true, router.Name, appendText)
	line = appendField(line, "ingress_site", true, router.Site, appendText)
	line = appendField(line, "site", isAnswered, request.Site, appendText)
	line = appendField(line, "worker", request.Worker != "", request.Worker, appendText)
	line = appendField(line, "epoch", isAnswered, request.Epoch, appendCount)
	line = appendField(line, "version", isAnswered, request.Version, appendText)
	line = appendField(line, "outcome", true, request.Code, appendText)
	line = appendField(line, "request_bytes", request.BodySize > 0, request.BodySize, appendCount)
	line = appendField(line, "prompt_tokens", hasPromptCount, request.PromptTokenCount, appendCount)
	line = appendField(line, "cached_tokens", request.CachedTokenCount != nil, request.getCachedTokenCount(), appendCount)
	line = appendField(line, "output_tokens", true, request.OutputTokenCount, appendCount)
	line = appendField(line, "queue_seconds", true, request.QueueDuration, appendSeconds)
	line = appendField(line, "first_token_seconds", !request.FirstTokenAt.IsZero(), request.FirstTokenAt.Sub(request.ReceivedAt), appendSeconds)
	line = appendField(line, "duration_seconds", true, request.EndedAt.Sub(request.ReceivedAt), appendSeconds)
	line = appendField(line, "region", request.Region != "", request.Region, appendText)
	line = appendField(line, "trace_id", request.TraceID != "", request.TraceID, appendText)
	line = request.Attempts.appendFields(line, router.Site, request.ReceivedAt)
	return append(line, "}\n"...)
}

func appendField[Value any](line []byte, name string, isKnown bool, value Value, appendValue func([]byte, Value) []byte) []byte {
	line = append(append(append(line, `,"`...), name...), `":`...)
	if !isKnown {
		return append(line, "null"...)
	}
	return appendValue(line, value)
}

func appendText[Text ~string](line []byte, text Text) []byte {
	line, _ = jsontext.AppendQuote(line, text) // It replaces the invalid UTF-8 that it reports.
	return line
}

func appendPseudonym(line []byte, pseudonym apikey.Pseudonym) []byte {
	return append(hex.AppendEncode(append(line, '"'), pseudonym[:]), '"')
}

func appendCount[Count ~uint32 | ~uint64](line []byte, count Count) []byte {
	return strconv.AppendUint(line, uint64(count), 10)
}

func appendSeconds(line []byte, duration time.Duration) []byte {
	return strconv.AppendFloat(line, float64(duration.Microseconds())/1e6, 'f', -1, 64)
}
