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
)

// generatedSpan is the tokens of one event of a completion. Some of tokenIDs can be engine.UnknownTokenID.
type generatedSpan struct {
	tokenIDs []string
	text     string
}

// markerWatcher follows the completion that continues a llama-server chat. That has no chat parser, so
// it is right only up to a marker: a token that a parser may act on, such as the start of a thought.
type markerWatcher struct {
	chatTemplate string
	spans        []generatedSpan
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

// reparseResponse sends the client's chat again, with a grammar that forces the tokens of spans. The client has clientText, and sentCount tokens.
func (c *call) reparseResponse(
	ctx context.Context, body clientBody, engineDialect *dialect, promptIDs []string, spans []generatedSpan, clientText string, sentCount uint32,
) *workerv1.End {
	known, failure := c.getVocabulary(ctx)
	if failure != nil {
		return convertPreparationFailure(failure)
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
