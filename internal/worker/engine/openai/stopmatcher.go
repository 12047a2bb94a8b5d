package openai

import (
	"slices"
	"sort"
	"strings"
	"unicode/utf8"

	"github.com/tidwall/gjson"
)

// maxStopCount bounds the sequences of a stream that a stopMatcher continues. It compares each with every byte.
const maxStopCount = 1024

// stopMatcher finds the first stop sequence in text that arrives in pieces.
type stopMatcher struct {
	sequences []string
	// pending is the text that addText has not returned yet.
	pending string
	// dropsWithheldText and prefersListedStopOrder are as in dialect.
	dropsWithheldText, prefersListedStopOrder bool
}

// newStopMatcher takes a request's stop member: a string, an array of strings, or null.
func newStopMatcher(stop gjson.Result, pending string, engineDialect *dialect) *stopMatcher {
	matcher := &stopMatcher{pending: pending, dropsWithheldText: engineDialect.dropsWithheldText, prefersListedStopOrder: engineDialect.prefersListedStopOrder}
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
	stopOffset := len(text)
	for _, sequence := range m.sequences {
		if index := strings.Index(text, sequence); index >= 0 {
			if stopOffset, isStopped = min(stopOffset, index), true; m.prefersListedStopOrder {
				break
			}
		}
	}
	text = text[:stopOffset]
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

// isWithheldText reports whether excess, by which the text of a checkpoint's tokens exceeds clientText, is what was withheld after a
// record with text. Any other excess can have special tokens, which /detokenize shows and a stream hides. isContinuation means that
// a stopMatcher wrote the record. vLLM itself withholds one character less than its longest sequence has.
func (m *stopMatcher) isWithheldText(excess, clientText string, isContinuation bool) bool {
	switch {
	case m.dropsWithheldText || len(m.sequences) == 0:
		return excess == ""
	case strings.HasSuffix(excess, "\uFFFD"):
		return false
	case isContinuation: // Without clientText, excess lacks its leading space.
		return clientText != "" && m.isSequencePrefix(excess) && !slices.Contains(m.sequences, excess)
	}
	longestSize := 0
	for _, sequence := range m.sequences {
		longestSize = max(longestSize, utf8.RuneCountInString(sequence))
	}
	return utf8.RuneCountInString(excess) == longestSize-1
}

func (m *stopMatcher) isSequencePrefix(text string) bool {
	return slices.ContainsFunc(m.sequences, func(sequence string) bool { return strings.HasPrefix(sequence, text) })
}

// stoppingEvent is the event that completed a stop sequence. vLLM joins tokens
// into one event whenever its reader lags, so some of them may follow the sequence.
type stoppingEvent struct {
	tokenIDs []string
	// text is that of tokenIDs. The client already had its first repeatedSize bytes.
	text          string
	repeatedSize  int
	previousStops stopMatcher
}

// cutAtStop finds the first token that completes a stop sequence. It returns the
// rest of the response's text, and the number of tokens after that one.
func (e *stoppingEvent) cutAtStop(decode func(tokenIDs []string) string) (text string, excessCount int) {
	matchTokens := func(count int) (released string, isStopped bool) {
		stops, excessText := e.previousStops, ""
		if count < len(e.tokenIDs) {
			excessText = strings.TrimPrefix(trimLeadingSpace(e.text), strings.TrimRight(decode(e.tokenIDs[:count]), "\uFFFD"))
		}
		return stops.addText(e.text[e.repeatedSize:max(e.repeatedSize, len(e.text)-len(excessText))])
	}
	count := 1 + sort.Search(len(e.tokenIDs)-1, func(index int) bool {
		_, isStopped := matchTokens(index + 1)
		return isStopped
	})
	text, _ = matchTokens(count)
	return text, max(len(e.tokenIDs)-count, 0)
}
