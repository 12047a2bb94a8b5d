package engines

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

type jsonObject = map[string]any

var (
	// labelFields are those that the fleet sets.
	labelFields = []string{"id", "model", "system_fingerprint", "epoch", "created", "created_at"}
	// variableFields differ between two equal calls to a real engine. The prefix
	// cache changes the last digits of a logprob.
	variableFields = []string{"id", "item_id", "completed_at", "timings", "cached_tokens", "sequence_number", "content_index", "logprob"}
	// deltaFields hold the parts of a text.
	deltaFields = []string{"content", "text", "delta"}
)

// outcome is what an SDK returned for one call.
type outcome struct {
	// Objects has the response, or each event of a stream.
	Objects []jsonObject `json:"objects,omitempty"`
	Error   any          `json:"error"`
}

// formatComparable consumes o, and returns it without the labels. Unless isExact,
// it also masks variableFields, and merges the events of each type and choice,
// because vLLM joins events whenever its reader lags.
func (o outcome) formatComparable(isExact bool) string {
	merged := jsonObject{}
	var lastDelta any
	for _, object := range o.Objects {
		nested, _ := object["response"].(jsonObject)
		for _, name := range labelFields {
			delete(object, name)
			delete(nested, name)
		}
		if isExact {
			continue
		}
		// In a response's final events, vLLM 0.10.2 repeats only the last delta, whose length varies.
		switch eventType := fmt.Sprint(object["type"]); {
		case eventType == "response.output_text.delta":
			lastDelta = object["delta"]
		case eventType == "response.completed":
			visitMembers(object, func(parent jsonObject, name string) {
				if name == "text" && lastDelta != nil && parent[name] == lastDelta {
					parent[name] = "the last delta"
				}
			})
		case strings.HasSuffix(eventType, ".done"):
			object = jsonObject{"type": object["type"]}
		}
		visitMembers(object, maskVariableField)
		choices, _ := object["choices"].([]any)
		delete(object, "choices")
		for _, choice := range choices {
			// vLLM 0.10.2 streams a completion's prompt_token_ids unasked. The fleet sends them only if asked.
			delete(choice.(jsonObject), "prompt_token_ids")
			object[fmt.Sprint("choice ", choice.(jsonObject)["index"])] = choice
		}
		mergeObject(merged, jsonObject{fmt.Sprint(object["type"]): object})
	}
	if !isExact {
		o.Objects = []jsonObject{merged}
	}
	encoded, _ := json.MarshalIndent(o, "", " ")
	return string(encoded)
}

func maskVariableField(parent jsonObject, name string) {
	if slices.Contains(variableFields, name) {
		parent[name] = fmt.Sprintf("%T", parent[name])
	}
}

// visitMembers calls visit for each member of each object in value, at any depth.
func visitMembers(value any, visit func(parent jsonObject, name string)) {
	switch typed := value.(type) {
	case []any:
		for _, element := range typed {
			visitMembers(element, visit)
		}
	case jsonObject:
		for name, member := range typed {
			visitMembers(member, visit)
			visit(typed, name)
		}
	}
}

func mergeObject(total, next jsonObject) {
	for name, value := range next {
		previous := total[name]
		if previous == nil {
			total[name] = value
			continue
		}
		switch typed := value.(type) {
		case nil:
		case jsonObject:
			mergeObject(previous.(jsonObject), typed)
		case []any:
			total[name] = append(previous.([]any), typed...)
		default:
			if total[name] = value; slices.Contains(deltaFields, name) {
				total[name] = fmt.Sprint(previous, value)
			}
		}
	}
}
