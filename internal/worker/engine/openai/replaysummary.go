package openai

import (
	"cmp"
	"hash/crc32"
	"slices"

	"github.com/tidwall/gjson"
)

// replaySummary describes a sequence of events, without what differs between two runs of them.
type replaySummary struct {
	// checksum covers the events' types and generated text, however that is split among them.
	checksum uint32
	// itemIDs are the distinct IDs of tool calls and output items, as JSON, in order of their first occurrence.
	itemIDs []string
}

func (s *replaySummary) addText(text string) {
	s.checksum = crc32.Update(s.checksum, crc32.IEEETable, []byte(text))
}

// addEvent takes a chunk, or an event of /v1/responses.
func (s *replaySummary) addEvent(event gjson.Result) {
	choice := event.Get("choices.0")
	if !choice.Exists() {
		s.addText(event.Get("type").Str + event.Get("delta").Str)
		s.addItemIDs(event.Get("item.id"), event.Get("item.call_id"), event.Get("item_id"))
		return
	}
	delta := choice.Get("delta")
	s.addText(choice.Get("text").Str + cmp.Or(delta.Get("reasoning_content").Str, delta.Get("reasoning").Str) + delta.Get("content").Str)
	for _, toolCall := range delta.Get("tool_calls").Array() {
		s.addText(toolCall.Get("function.name").Str + toolCall.Get("function.arguments").Str)
		s.addItemIDs(toolCall.Get("id"))
	}
}

func (s *replaySummary) addItemIDs(itemIDs ...gjson.Result) {
	for _, itemID := range itemIDs {
		if itemID.Str != "" && !slices.Contains(s.itemIDs, itemID.Raw) {
			s.itemIDs = append(s.itemIDs, itemID.Raw)
		}
	}
}
