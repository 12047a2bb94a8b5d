package openai

import (
	"context"
	"slices"
	"strings"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

// restoreTokens replaces llama-server's unknown tokens in saved, up to the first that it cannot establish. It
// also inserts into saved.text what the client did not get of its tokens, such as an empty reasoning block.
func (c *call) restoreTokens(ctx context.Context, body clientBody, promptIDs []string, saved *checkpoint) *workerv1.End {
	if c.model.Metadata.VocabularySize == 0 {
		return nil
	}
	var text strings.Builder
	var start boundary
	for index, end := range saved.boundaries {
		tokenIDs, spanText := saved.tokenIDs[start.tokenCount:end.tokenCount], saved.text[start.textSize:end.textSize]
		if len(tokenIDs) > 1 || slices.Contains(tokenIDs, engine.UnknownTokenID) {
			known, failure := c.getVocabulary(ctx)
			if failure == nil {
				failure = c.restoreSpan(ctx, body, known, [][]string{promptIDs, saved.tokenIDs[:start.tokenCount]}, tokenIDs, spanText)
			}
			if failure != nil {
				return failure
			}
			if slices.Contains(tokenIDs, engine.UnknownTokenID) {
				break
			}
			// In the last of several spans, a parser may instead be withholding a repetition of spanText.
			if pieces := known.joinPieces(tokenIDs); strings.HasSuffix(pieces, spanText) && (index == 0 || index < len(saved.boundaries)-1) {
				spanText = pieces
			}
		}
		text.WriteString(spanText)
		start = end
	}
	saved.text = text.String() + saved.text[start.textSize:]
	return nil
}

// restoreSpan fills in the unknown tokenIDs of one record's text if it can. A greedy engine generates
// them again after the parts of prefixIDs. One token, or those of any other engine, must be the only ones that spell text.
func (c *call) restoreSpan(ctx context.Context, body clientBody, known *vocabulary, prefixIDs [][]string, tokenIDs []string, text string) *workerv1.End {
	if !slices.Contains(tokenIDs, engine.UnknownTokenID) {
		return nil
	}
	if len(tokenIDs) == 1 || !c.isGreedy(body) {
		copy(tokenIDs, known.splitText(text, tokenIDs))
		return nil
	}
	changes := append(listSamplingMembers(body), newCountMember("n_predict", uint32(len(tokenIDs))),
		openaiwire.Member{Name: "prompt", Value: formatTokenIDs(slices.Concat(prefixIDs...))})
	response, failure := c.fetchObject(ctx, "/completion", `{"return_tokens":true,"response_fields":["tokens"]}`, changes...)
	generatedIDs := listTokenIDs(response.Get("tokens"))
	isReportedID := func(reportedID, generatedID string) bool {
		return reportedID == engine.UnknownTokenID || reportedID == generatedID
	}
	if slices.EqualFunc(tokenIDs, generatedIDs, isReportedID) && strings.HasSuffix(known.joinPieces(generatedIDs), text) {
		copy(tokenIDs, generatedIDs)
	}
	return failure
}
