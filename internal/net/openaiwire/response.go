package openaiwire

import (
	"cmp"
	"fmt"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

const (
	// KeepAlive is a comment line. It has no blank line after it, which some SDKs
	// would decode as an empty event.
	KeepAlive = ": ping\n"
	// KeepAliveTokenCount is the number of tokens without an event for each KeepAlive, which is 3 s at 20 tokens/s.
	KeepAliveTokenCount = 64
	// DoneData is the data of DoneEvent.
	DoneData = "[DONE]"
	// DoneEvent ends the successful stream of a completion.
	DoneEvent = eventPrefix + DoneData + eventSuffix
	// ResponseFailedType is the type of the event with which an engine fails a stream of /v1/responses.
	ResponseFailedType = "response.failed"

	eventPrefix = "data: "
	eventSuffix = "\n\n"
)

// GetDueKeepAlive returns what a client gets for the last of silentCount tokens that have no event.
func GetDueKeepAlive(silentCount int) []byte {
	if silentCount%KeepAliveTokenCount != 0 {
		return nil
	}
	return []byte(KeepAlive)
}

// QuoteString returns text as a JSON string. Invalid UTF-8 becomes U+FFFD.
func QuoteString(text string) string {
	quoted, _ := jsontext.AppendQuote(nil, text) // The error only reports such a replacement.
	return string(quoted)
}

// EscapeString returns text as the inside of a JSON string.
func EscapeString(text string) string {
	quoted := QuoteString(text)
	return quoted[1 : len(quoted)-1]
}

// Error is an error that the fleet itself reports.
type Error struct {
	Message, Type, Code string
	// Parameter is the invalid field, or empty.
	Parameter string
}

// EncodeBody returns the body of a refusal.
func (e Error) EncodeBody() []byte {
	parameter := "null"
	if e.Parameter != "" {
		parameter = QuoteString(e.Parameter)
	}
	return fmt.Appendf(nil, `{"error":{"message":%s,"type":%s,"param":%s,"code":%s}}`, QuoteString(e.Message), QuoteString(e.Type), parameter, QuoteString(e.Code))
}

// FindErrorObject returns the object that describes the error in body: that of
// OpenAI, that of a failed response of /v1/responses, or, as for SGLang, body itself.
func FindErrorObject(body []byte) gjson.Result {
	root := gjson.ParseBytes(body)
	for _, path := range []string{"error", "response.error"} {
		if object := root.Get(path); object.Type != gjson.Null {
			return object
		}
	}
	return root
}

// FindErrorMessage returns the message of an engine's error body. It can quote the prompt.
func FindErrorMessage(body []byte) string {
	object := FindErrorObject(body)
	return cmp.Or(object.Get("message").Str, object.String())
}

// AppendErrorEvent appends the last event of a failed stream, after those that e has
// expanded. body is a JSON object.
func (e *Expander) AppendErrorEvent(buffer []byte, endpoint workerv1.Endpoint, body []byte) []byte {
	// SDKs raise an error for an event with this member. An event must be one line.
	object := FindErrorObject(body).Get("@ugly")
	members := []Member{{"error", object.Raw}}
	if endpoint == workerv1.Endpoint_ENDPOINT_RESPONSES {
		if gjson.GetBytes(body, "type").Str == ResponseFailedType {
			return fmt.Appendf(buffer, "event: %s\n%s%s%s", ResponseFailedType, eventPrefix, body, eventSuffix)
		}
		buffer = append(buffer, "event: error\n"...)
		members = append(members, Member{"type", `"error"`}, Member{"code", QuoteString(object.Get("code").String())},
			Member{"message", QuoteString(FindErrorMessage(body))}, Member{"param", cmp.Or(object.Get("param").Raw, "null")},
			Member{"sequence_number", strconv.FormatUint(uint64(e.nextSequenceNumber), 10)})
	}
	return append(AppendEditedObject(append(buffer, eventPrefix...), "{}", members...), eventSuffix...)
}

// EncodeModel returns the object that describes the model called name.
func EncodeModel(name string, createdAt time.Time) []byte {
	return fmt.Appendf(nil, `{"id":%s,"object":"model","created":%d,"owned_by":"gulmora"}`, QuoteString(name), createdAt.Unix())
}

// EncodeModelList returns a list of one result of EncodeModel.
func EncodeModelList(model []byte) []byte {
	return fmt.Appendf(nil, "{\"object\":\"list\",\"data\":[%s]}\n", model)
}
