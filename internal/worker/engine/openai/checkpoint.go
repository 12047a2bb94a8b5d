package openai

import (
	"cmp"
	"context"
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
)

// checkpoint is what the client has of a response.
type checkpoint struct {
	// text is the answer, unless needsReplay.
	text    string
	summary replaySummary
	// tokenIDs are in decimal. They can be ahead of text, because vLLM withholds
	// the text that a stop sequence could begin with. They can also have gaps,
	// because llama-server sends no event for a token that completes no text.
	tokenIDs []string
	// lacksTokenIDs means that a record has text and no ID.
	lacksTokenIDs bool
	// hasTruncation means that a continuation wrote some records. It releases text before a stop sequence earlier than vLLM does.
	hasTruncation bool
	// needsReplay means that a parser produced some records.
	needsReplay bool
}

// decodeCheckpoint looks up the text of a record without IDs in vocabulary, which may be nil.
func decodeCheckpoint(records []byte, vocabulary map[string]string) checkpoint {
	var decoded checkpoint
	var escaped []byte
	for len(records) > 0 {
		var text, tokenIDs []byte
		text, tokenIDs, records = openaiwire.CutRecord(records)
		if data, isEvent := openaiwire.CutRecordedEvent(text); isEvent {
			decoded.summary.addEvent(gjson.ParseBytes(data))
		} else {
			decoded.summary.addText(unescapeText(text))
			escaped = append(escaped, text...)
		}
		if len(tokenIDs) == 0 && len(text) > 0 {
			decoded.lacksTokenIDs, tokenIDs = true, []byte(vocabulary[unescapeText(text)])
		}
		for entry := range strings.SplitSeq(string(tokenIDs), ",") {
			if entry != "" {
				decoded.applyEntry(entry)
			}
		}
	}
	decoded.text = unescapeText(escaped)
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
	// tokenIDs are the response's tokens so far. The first retainedCount are the checkpoint's.
	tokenIDs      []string
	retainedCount int
	// unsentText is the end of the text of tokenIDs, which the client lacks.
	unsentText string
	// repeatedText is the client's text after tokenIDs, which the engine must generate again.
	repeatedText string
}

// findPosition compares the checkpoint's tokens with its text, and keeps those
// before the first gap. Only a greedy engine repeats the text after them, so for
// any other that text is tokenized.
func (c *call) findPosition(ctx context.Context, engineDialect *dialect, saved checkpoint, isGreedy bool) (found position, failure *workerv1.End) {
	clientText := trimLeadingSpace(saved.text)
	found.repeatedText = saved.text
	tryCount := func(count int) bool {
		text, fetchFailure := c.fetchText(ctx, engineDialect, saved.tokenIDs[:count])
		commonSize := min(len(text), len(clientText))
		failure = cmp.Or(failure, fetchFailure)
		isValidExcess := len(text) == commonSize || !engineDialect.dropsWithheldText && !strings.HasSuffix(text, "\uFFFD")
		if failure != nil || text == "" || text[:commonSize] != clientText[:commonSize] || !isValidExcess {
			return false
		}
		found = position{tokenIDs: saved.tokenIDs[:count], retainedCount: count, unsentText: text[commonSize:], repeatedText: clientText[commonSize:]}
		return true
	}
	// Decoded texts lack their leading space, so a greedy engine repeats a response that has nothing else.
	if clientText != "" || saved.text != "" && !isGreedy {
		if retainsAll := tryCount(len(saved.tokenIDs)); !retainsAll {
			// The last count that the search accepts is its highest.
			sort.Search(len(saved.tokenIDs)-1, func(index int) bool { return !tryCount(index + 1) })
		}
	}
	if failure != nil || found.repeatedText == "" || isGreedy {
		return found, failure
	}
	text := openaiwire.Member{Name: engineDialect.textName, Value: openaiwire.QuoteString(found.repeatedText)}
	response, failure := c.fetchObject(ctx, "/tokenize", engineDialect.tokenizeOptions, text)
	found.tokenIDs, found.repeatedText = append(found.tokenIDs, listTokenIDs(response.Get("tokens"))...), ""
	return found, failure
}

// fetchText returns the text of tokenIDs, without its leading space.
func (c *call) fetchText(ctx context.Context, engineDialect *dialect, tokenIDs []string) (string, *workerv1.End) {
	response, failure := c.fetchObject(ctx, "/detokenize", "{}", openaiwire.Member{Name: "tokens", Value: formatTokenIDs(tokenIDs)})
	return trimLeadingSpace(response.Get(engineDialect.textName).Str), failure
}

// trimLeadingSpace makes decoded texts comparable: the space before the first word depends on earlier tokens.
func trimLeadingSpace(text string) string { return strings.TrimLeftFunc(text, unicode.IsSpace) }

func listTokenIDs(array gjson.Result) (tokenIDs []string) {
	for _, tokenID := range array.Array() {
		tokenIDs = append(tokenIDs, tokenID.Raw)
	}
	return tokenIDs
}

func formatTokenIDs(tokenIDs []string) string { return "[" + strings.Join(tokenIDs, ",") + "]" }
