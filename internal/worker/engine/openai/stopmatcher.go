package openai

import (
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

// stopMatcher finds the first stop sequence in text that arrives in pieces.
type stopMatcher struct {
	sequences []string
	// pending is the text that addText has not returned yet.
	pending string
	// dropsWithheldText is as in dialect.
	dropsWithheldText bool
}

// newStopMatcher takes a request's stop member: a string, an array of strings, or null.
func newStopMatcher(stop gjson.Result, pending string, dropsWithheldText bool) *stopMatcher {
	matcher := &stopMatcher{pending: pending, dropsWithheldText: dropsWithheldText}
	for _, sequence := range stop.Array() {
		if sequence.Str != "" {
			matcher.sequences = append(matcher.sequences, sequence.Str)
		}
	}
	return matcher
}

// addText returns the text that cannot be part of a stop sequence, and whether one follows it.
func (m *stopMatcher) addText(text string) (released string, isStopped bool) {
	text = m.pending + text
	for _, sequence := range m.sequences {
		if before, _, isFound := strings.Cut(text, sequence); isFound {
			text, isStopped = before, true
		}
	}
	offset := 0
	for offset < len(text) && (isStopped || !m.isSequencePrefix(text[offset:])) {
		offset++
	}
	if m.dropsWithheldText && offset < len(text) {
		offset = 0
	}
	m.pending = text[offset:]
	return text[:offset], isStopped
}

// getFinalText returns the rest of a response that ends without a stop sequence.
func (m *stopMatcher) getFinalText(finishReason string) string {
	if m.dropsWithheldText && finishReason == "length" {
		return ""
	}
	return m.pending
}

func (m *stopMatcher) isSequencePrefix(text string) bool {
	return slices.ContainsFunc(m.sequences, func(sequence string) bool { return strings.HasPrefix(sequence, text) })
}
