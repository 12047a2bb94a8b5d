package openai

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

var (
	// markerPattern matches tokens such as <|channel> and [THINK].
	markerPattern = regexp.MustCompile(`^(<\S*\|\S*>|\[/?[A-Z_]{3,}\])$`)
	// tagPattern matches tokens such as <think>, but also the HTML tags of some vocabularies.
	tagPattern = regexp.MustCompile(`^<\S{3,}>$`)
	// templateTagPattern finds the markers of either form in a chat template.
	templateTagPattern = regexp.MustCompile(`<[^\s<>]{3,}>|\[/?[A-Z_]{3,}\]`)
)

// closingMarkerLength characters identify the text that follows an assistant's content.
const closingMarkerLength = 8

// fetchTextMarkers returns the tags of llama-server's template, and the start of what it renders after an assistant's content, which its parser removes.
func (c *call) fetchTextMarkers(ctx context.Context) []string {
	const content = "GULMORA_CONTENT"
	markers := templateTagPattern.FindAllString(c.defaults.chatTemplate, -1)
	// A failure has no prompt.
	response, _ := c.fetchObject(ctx, "/apply-template",
		`{"messages":[{"role":"user","content":"a"},{"role":"assistant","content":"`+content+`"},{"role":"user","content":"`+content+`"}]}`)
	_, closing, _ := strings.Cut(response.Get("prompt").Str, content)
	if closing = strings.TrimSpace(strings.Split(closing, content)[0]); closing != "" {
		markers = append(markers, fmt.Sprintf("%.*s", closingMarkerLength, closing))
	}
	slices.Sort(markers)
	return slices.Compact(markers)
}

// generatedSpan is the tokens of one event of a completion. Some of tokenIDs can be engine.UnknownTokenID.
type generatedSpan struct {
	tokenIDs []string
	text     string
}

// markerWatcher follows the completion that continues a llama-server chat. That has no chat parser, so
// it is right only up to a marker: a token that a parser may act on, such as the start of a thought.
type markerWatcher struct {
	chatTemplate string
	textMarkers  []string
	spans        []generatedSpan
	// withheldText ends with the start of one of textMarkers.
	withheldText string
	// hasMarker means that the last of spans is one. It may yet be the token that ends the response.
	hasMarker, needsParser bool
}

// addSpan takes each event that has no finish_reason. The client may have the text of one that isRepeated.
func (w *markerWatcher) addSpan(span generatedSpan, isRepeated bool) {
	w.spans = append(w.spans, span)
	// A control token has no text in a completion.
	w.hasMarker = !isRepeated &&
		(span.text == "" || markerPattern.MatchString(span.text) || tagPattern.MatchString(span.text) && strings.Contains(w.chatTemplate, span.text))
}

// releaseText takes the next text for the client. It withholds all unsent text while its end could begin one of textMarkers, and sets needsParser at a whole one.
func (w *markerWatcher) releaseText(text string) string {
	w.withheldText += text
	isIncomplete := false
	for _, marker := range w.textMarkers {
		w.needsParser = w.needsParser || strings.Contains(w.withheldText, marker)
		for size := 1; size < len(marker) && !isIncomplete; size++ {
			isIncomplete = strings.HasSuffix(w.withheldText, marker[:size])
		}
	}
	if isIncomplete || w.needsParser {
		return ""
	}
	text, w.withheldText = w.withheldText, ""
	return text
}

// releaseFinalText is releaseText for the end of the response, where only the parser knows what becomes of an incomplete marker.
func (w *markerWatcher) releaseFinalText(text string) string {
	final := *w // The end at a stop sequence is encoded twice.
	text = final.releaseText(text)
	if w.needsParser = final.withheldText != ""; w.needsParser && w.hasMarker {
		w.spans, w.hasMarker = w.spans[:len(w.spans)-1], false // A grammar cannot force the token that ends the response.
	}
	return text
}

// reparseResponse sends the client's chat again, with a grammar that forces the tokens of spans. The client has clientText, and sentCount tokens.
func (c *call) reparseResponse(
	ctx context.Context, body clientBody, engineDialect *dialect, promptIDs []string, spans []generatedSpan, clientText string, sentCount uint32,
) *workerv1.End {
	known, failure := c.getVocabulary(ctx)
	if failure != nil {
		return convertPreparationFailure(failure)
	}
	// A speculative step reports no IDs. The client has nothing of a final token without text, so the engine can select it again.
	if last := len(spans) - 1; last >= 0 && spans[last].text == "" && slices.Contains(spans[last].tokenIDs, engine.UnknownTokenID) {
		spans = spans[:last]
	}
	grammar, isComplete := formatPrefixGrammar(known, spans)
	if !isComplete {
		return newResumptionFailure("the engine did not report a token that its chat parser needs")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	filter := &repetitionFilter{Sink: c.sink, repeatedText: clientText, sentCount: int(sentCount), tokenIDs: []byte(truncationMark + "0,"), cancel: cancel}
	c.sink = filter
	// The engine has rendered the template again. If its date or time still gives promptIDs now, it did so then.
	c.checkOpenedStream = func() *workerv1.End {
		prompt, failure := engineDialect.fetchPromptIDs(c, ctx, body)
		if failure != nil {
			return convertPreparationFailure(failure)
		}
		if !slices.Equal(listTokenIDs(prompt), promptIDs) {
			return newPromptFailure()
		}
		return nil
	}
	defer func() { c.sink, c.checkOpenedStream = filter.Sink, nil }()
	changes := slices.Concat(engineDialect.listMembers(), c.listCacheChanges(body), []openaiwire.Member{{Name: "grammar", Value: openaiwire.QuoteString(grammar)}})
	end := c.sendClientRequest(ctx, body, exchange{changes: changes, tokenIDField: engineDialect.tokenIDFields[c.request.Endpoint]})
	if filter.hasDiverged || filter.repeatedText != "" && end.ErrorCode == workerv1.ErrorCode_ERROR_CODE_UNSPECIFIED {
		return newResumptionFailure("the engine's chat parser did not repeat the text that the client has")
	}
	return c.convertRejection(ctx, end)
}

// formatPrefixGrammar returns the GBNF of the responses that begin with spans. A token ID cannot stand for part of a character, or for no text.
func formatPrefixGrammar(known *vocabulary, spans []generatedSpan) (_ string, isComplete bool) {
	var grammar strings.Builder
	writeLiteral := func(text string) {
		for _, character := range text {
			fmt.Fprintf(&grammar, ` "\U%08X"`, character)
		}
	}
	grammar.WriteString("root ::=")
	var partialText string
	for _, span := range spans {
		if len(span.tokenIDs) == 0 || slices.Contains(span.tokenIDs, engine.UnknownTokenID) {
			if span.text == "" {
				return "", false
			}
			writeLiteral(span.text)
			continue
		}
		for _, tokenID := range span.tokenIDs {
			if piece := known.pieces[tokenID]; partialText == "" && piece != "" && utf8.ValidString(piece) {
				fmt.Fprintf(&grammar, " <[%s]>", tokenID)
			} else if partialText += piece; utf8.ValidString(partialText) {
				writeLiteral(partialText)
				partialText = ""
			}
		}
	}
	return grammar.String() + " .*", partialText == ""
}

// repetitionFilter drops the start of a response, which the client has. Its token IDs replace the checkpoint's, with the first new text.
type repetitionFilter struct {
	engine.Sink
	// repeatedText is the client's text that the engine has yet to send.
	repeatedText string
	// tokenIDs go with the next record. sentCount is the client's tokens that no record has yet accounted for.
	tokenIDs    []byte
	sentCount   int
	hasDiverged bool
	cancel      context.CancelFunc
}

func (f *repetitionFilter) WriteOutput(output openaiwire.Output) {
	switch {
	case f.hasDiverged || output.Kind == openaiwire.OutputPrelude:
	case output.Kind == openaiwire.OutputText:
		f.writeRecord(output)
	case output.Kind == openaiwire.OutputLiteral && len(output.Data) > 0 && f.repeatedText != "":
		f.stopAsDiverged()
	default:
		f.Sink.WriteOutput(output)
	}
}

// writeRecord takes an output of an engine.Relay, which has one record.
func (f *repetitionFilter) writeRecord(output openaiwire.Output) {
	escaped, tokenIDs, _ := openaiwire.CutRecord(output.Data)
	text := unescapeText(escaped)
	repeatedSize := min(len(text), len(f.repeatedText))
	if text[:repeatedSize] != f.repeatedText[:repeatedSize] {
		f.stopAsDiverged()
		return
	}
	f.repeatedText, f.tokenIDs, f.sentCount = f.repeatedText[repeatedSize:], append(f.tokenIDs, tokenIDs...), f.sentCount-output.TokenCount
	if repeatedSize == len(text) {
		return
	}
	record := openaiwire.AppendRecord(nil, []byte(openaiwire.EscapeString(text[repeatedSize:])), f.tokenIDs)
	f.Sink.WriteOutput(openaiwire.Output{Kind: openaiwire.OutputText, TokenCount: max(-f.sentCount, 0), Data: record})
	f.tokenIDs, f.sentCount = f.tokenIDs[:0], max(f.sentCount, 0)
}

func (f *repetitionFilter) stopAsDiverged() {
	f.hasDiverged = true
	f.cancel()
}
