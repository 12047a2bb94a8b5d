package openaiwire

import (
	"encoding/hex"
	"slices"
	"strconv"

	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/core/largecopy"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

// fingerprintSize is the number of a digest's bytes in system_fingerprint.
const fingerprintSize = 6

// Member is a change to a JSON object.
type Member struct {
	// Name must need no escaping.
	Name string
	// Value is JSON, or empty to remove the member.
	Value string
}

// AppendEditedObject appends object, a valid JSON object, with members set or
// removed. Other members keep their order and their exact bytes.
func AppendEditedObject(buffer []byte, object string, members ...Member) []byte {
	buffer = append(largecopy.Grow(buffer, len(object)+32*len(members)), '{')
	start := len(buffer)
	appendMember := func(name, value string) {
		if value == "" {
			return
		}
		if len(buffer) > start {
			buffer = append(buffer, ',')
		}
		buffer = largecopy.Append(append(append(append(buffer, '"'), name...), `":`...), value)
	}
	isApplied := make([]bool, len(members))
	for name, value := range gjson.Parse(object).ForEach {
		if index := slices.IndexFunc(members, func(member Member) bool { return member.Name == name.Str }); index >= 0 {
			value.Raw, isApplied[index] = members[index].Value, true
		}
		appendMember(name.Raw[1:len(name.Raw)-1], value.Raw)
	}
	for index, member := range members {
		if !isApplied[index] {
			appendMember(member.Name, member.Value)
		}
	}
	return append(buffer, '}')
}

// Labels are the members that the fleet sets in an engine's response.
type Labels struct {
	endpoint  workerv1.Endpoint
	id, epoch Member
	// all is the labels of an object.
	all []Member
}

// NewLabels returns the Labels of the response to request. Epoch 0 is omitted.
func NewLabels(request *workerv1.Request) Labels {
	digest, epoch := request.GetDigest(), Member{Name: "epoch"}
	if request.GetEpoch() != 0 {
		epoch.Value = strconv.FormatUint(request.GetEpoch(), 10)
	}
	id := Member{"id", QuoteString(endpoints[request.GetEndpoint()].idPrefix + request.GetResponseId())}
	fingerprint := Member{"system_fingerprint", `"fp_` + hex.EncodeToString(digest[:min(len(digest), fingerprintSize)]) + `"`}
	all := []Member{id, {"model", QuoteString(request.GetModelName())}, fingerprint, epoch}
	// All events of a stream have one creation time, even if the worker changes.
	if request.GetIsStreamed() && request.GetCreatedAt() != 0 {
		all = append(all, Member{endpoints[request.GetEndpoint()].creationTimeName, strconv.FormatInt(request.GetCreatedAt(), 10)})
	}
	return Labels{endpoint: request.GetEndpoint(), id: id, epoch: epoch, all: all}
}

// AppendObject appends object, which is valid JSON, with the labels.
func (l *Labels) AppendObject(buffer []byte, object string) []byte {
	return AppendEditedObject(buffer, object, l.all...)
}

// AppendEvent appends a server-sent event with the labels. data is a valid JSON
// object, and name may be empty.
func (l *Labels) AppendEvent(buffer []byte, name, data string) []byte {
	if name != "" {
		buffer = append(append(append(buffer, "event: "...), name...), '\n')
	}
	return append(l.AppendEventData(append(buffer, eventPrefix...), data), eventSuffix...)
}

// AppendEventData appends only the data of such an event.
func (l *Labels) AppendEventData(buffer []byte, data string) []byte {
	if l.endpoint != workerv1.Endpoint_ENDPOINT_RESPONSES {
		return l.AppendObject(buffer, data)
	}
	members := []Member{l.epoch}
	if response := gjson.Get(data, "response"); response.IsObject() {
		members = append(members, Member{"response", string(l.AppendObject(nil, response.Raw))})
	}
	if gjson.Get(data, "response_id").Exists() {
		members = append(members, Member{"response_id", l.id.Value})
	}
	return AppendEditedObject(buffer, data, members...)
}
