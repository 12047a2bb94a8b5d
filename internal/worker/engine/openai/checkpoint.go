package openai

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"strconv"
	"strings"
	"unicode"

	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

// Marks replace a token ID in a record.
const (
	// truncationMark, followed by a count, discards the earlier IDs after that many.
	truncationMark = "="
	// checksumMark and itemIDMark precede the parts of a replaySummary that the records' text does not have.
	checksumMark = "#"
	itemIDMark   = "@"
	// promptMark precedes the checksum of the prompt. Workers that predate it take it for an
	// invalid checksumMark, so a valid one must follow.
	promptMark = checksumMark + "p"
)

// checkpoint is what the client has of a response.
type checkpoint struct {
	// text is the answer, unless needsReplay.
	text    string
	summary replaySummary
	// tokenIDs are in decimal, or engine.UnknownTokenID. They can be ahead of text, because
	// an engine withholds the text that a stop sequence could begin with.
	tokenIDs []string
	// boundaries are the ends of the records that have text, in order.
	boundaries []boundary
	// promptChecksum is empty unless a chat template has rendered the prompt.
	promptChecksum string
	// hasTruncation means that a continuation wrote some records. It releases text before a stop sequence earlier than vLLM does.
	hasTruncation bool
	// needsReplay means that a parser produced some records.
	needsReplay bool
}

// boundary has an offset in a checkpoint's tokenIDs, and one in its text.
type boundary struct{ tokenCount, textSize int }

func decodeCheckpoint(records []byte) checkpoint {
	var decoded checkpoint
	var answer strings.Builder
	for len(records) > 0 {
		var text, tokenIDs []byte
		text, tokenIDs, records = openaiwire.CutRecord(records)
		data, isEvent := openaiwire.CutRecordedEvent(text)
		previousSize := answer.Len()
		if isEvent {
			decoded.summary.addEvent(gjson.ParseBytes(data))
		} else {
			answer.WriteString(unescapeText(text))
			decoded.summary.addText(answer.String()[previousSize:])
		}
		if len(tokenIDs) == 0 && len(text) > 0 {
			tokenIDs = []byte(engine.UnknownTokenID)
		}
		for entry := range strings.SplitSeq(string(tokenIDs), ",") {
			if entry != "" {
				decoded.applyEntry(entry)
			}
		}
		if answer.Len() > previousSize {
			decoded.boundaries = append(decoded.boundaries, boundary{len(decoded.tokenIDs), answer.Len()})
		}
	}
	decoded.text = answer.String()
	return decoded
}

// applyEntry takes a token ID or a mark. findPosition or a replay verifies the result, so it ignores invalid numbers.
func (c *checkpoint) applyEntry(entry string) {
	switch mark, argument := entry[:1], entry[1:]; {
	case entry == engine.ReplayMark:
		c.needsReplay = true
	case mark == truncationMark:
		count, _ := strconv.ParseUint(argument, 10, 31)
		c.tokenIDs, c.hasTruncation = c.tokenIDs[:min(int(count), len(c.tokenIDs))], true
		c.boundaries = slices.DeleteFunc(c.boundaries, func(end boundary) bool { return end.tokenCount > len(c.tokenIDs) })
	case strings.HasPrefix(entry, promptMark):
		c.promptChecksum = entry[len(promptMark):]
	case mark == checksumMark:
		checksum, _ := strconv.ParseUint(argument, 10, 32)
		c.summary.checksum = uint32(checksum)
	case mark == itemIDMark:
		c.summary.itemIDs = append(c.summary.itemIDs, argument)
	default:
		c.tokenIDs = append(c.tokenIDs, entry)
	}
}

func unescapeText(escaped []byte) string { return gjson.Parse(`"` + string(escaped) + `"`).Str }

// position is where the engine continues a response, relative to what the client has.
type position struct {
	// tokenIDs are the response's tokens so far, and a prefix of the checkpoint's.
	tokenIDs []string
	// unsentText is the end of the text of tokenIDs, which the client lacks.
	unsentText string
	// repeatedText is the client's text after tokenIDs, which the engine must generate again.
	repeatedText string
}

// findPosition returns the end of the checkpoint's last text, if all tokens up to there are known and account for
// the text. Otherwise the engine must repeat the text after the tokens that do, which only a greedy one is certain to.
func (c *call) findPosition(ctx context.Context, body clientBody, engineDialect *dialect, saved checkpoint) (found position, failure *workerv1.End) {
	if len(saved.boundaries) == 0 {
		return position{}, nil
	}
	clientText, tokenIDs := trimLeadingSpace(saved.text), saved.tokenIDs[:saved.boundaries[len(saved.boundaries)-1].tokenCount]
	if index := slices.Index(tokenIDs, engine.UnknownTokenID); index >= 0 {
		tokenIDs = tokenIDs[:index]
	} else {
		text, failure := c.fetchText(ctx, engineDialect, tokenIDs)
		if failure != nil {
			return position{}, convertPreparationFailure(failure)
		}
		stops := newStopMatcher(body.members["stop"], "", engineDialect)
		if excess, isPrefix := strings.CutPrefix(text, clientText); isPrefix && stops.isWithheldText(excess, clientText, saved.hasTruncation) {
			return position{tokenIDs: tokenIDs, unsentText: excess}, nil
		}
	}
	found.repeatedText = saved.text
	// The last count that the search accepts is its highest.
	sort.Search(len(tokenIDs), func(index int) bool {
		text, fetchFailure := c.fetchText(ctx, engineDialect, tokenIDs[:index+1])
		failure = cmp.Or(failure, fetchFailure)
		repeatedText, isPrefix := strings.CutPrefix(clientText, text)
		if failure != nil || text == "" || !isPrefix {
			return true
		}
		found = position{tokenIDs: tokenIDs[:index+1], repeatedText: repeatedText}
		return false
	})
	if failure != nil {
		return position{}, convertPreparationFailure(failure)
	}
	return found, nil
}

// fetchText returns the text of tokenIDs, without its leading space.
func (c *call) fetchText(ctx context.Context, engineDialect *dialect, tokenIDs []string) (string, *workerv1.End) {
	response, failure := c.fetchObject(ctx, "/detokenize", "{}", openaiwire.Member{Name: "tokens", Value: formatTokenIDs(tokenIDs)})
	return trimLeadingSpace(response.Get(engineDialect.textName).Str), failure
}

// trimLeadingSpace makes decoded texts comparable: the space before the first word depends on earlier tokens.
func trimLeadingSpace(text string) string { return strings.TrimLeftFunc(text, unicode.IsSpace) }

func listTokenIDs(array gjson.Result) (tokenIDs []string) {
	for _, tokenID := range array.ForEach {
		tokenIDs = append(tokenIDs, tokenID.Raw)
	}
	return tokenIDs
}

// splitTokenIDs takes IDs that each end with a comma.
func splitTokenIDs(encoded []byte) []string {
	return strings.FieldsFunc(string(encoded), func(character rune) bool { return character == ',' })
}

func formatTokenIDs(tokenIDs []string) string { return "[" + strings.Join(tokenIDs, ",") + "]" }
