package openai

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

// splitSizeLimit bounds the text of vocabulary.splitText, in bytes, because its time is cubic.
const splitSizeLimit = 256

// vocabulary has llama-server's token IDs and their pieces. A piece need not be valid
// UTF-8. /tokenize cannot replace it, because it need not return a token for its own text.
type vocabulary struct{ tokenIDs, pieces map[string]string }

// vocabularyCache is empty until getVocabulary succeeds.
type vocabularyCache struct {
	mutex  sync.Mutex
	cached *vocabulary
}

// getVocabulary fetches the vocabulary at its first call.
func (c *call) getVocabulary(ctx context.Context) (*vocabulary, *workerv1.End) {
	c.vocabulary.mutex.Lock()
	defer c.vocabulary.mutex.Unlock()
	if c.vocabulary.cached != nil {
		return c.vocabulary.cached, nil
	}
	allIDs := make([]string, c.model.Metadata.VocabularySize)
	for index := range allIDs {
		allIDs[index] = strconv.Itoa(index)
	}
	response, failure := c.fetchObject(ctx, "/tokenize", `{"with_pieces":true}`, openaiwire.Member{Name: "content", Value: formatTokenIDs(allIDs)})
	if failure != nil {
		return nil, failure
	}
	fetched := &vocabulary{make(map[string]string, len(allIDs)), make(map[string]string, len(allIDs))}
	// A byte's fallback token precedes the ordinary token with the same text, which replaces it in tokenIDs.
	for _, token := range response.Get("tokens").ForEach {
		tokenID, piece := token.Get("id").Raw, decodePiece(token.Get("piece"))
		fetched.tokenIDs[piece], fetched.pieces[tokenID] = tokenID, piece
	}
	c.vocabulary.cached = fetched
	return fetched, nil
}

// decodePiece takes a JSON string, or an array of bytes.
func decodePiece(piece gjson.Result) string {
	if !piece.IsArray() {
		return piece.Str
	}
	var decoded []byte
	for _, value := range piece.ForEach {
		decoded = append(decoded, byte(value.Uint()))
	}
	return string(decoded)
}

func (v *vocabulary) joinPieces(tokenIDs []string) string {
	var text strings.Builder
	for _, tokenID := range tokenIDs {
		text.WriteString(v.pieces[tokenID])
	}
	return text.String()
}

// splitText returns tokenIDs with a token for each engine.UnknownTokenID, such that their
// pieces spell text. It returns nil unless exactly one choice does.
func (v *vocabulary) splitText(text string, tokenIDs []string) []string {
	if len(text) > splitSizeLimit {
		return nil
	}
	type split struct {
		tokenIDs    []string
		isAmbiguous bool
	}
	// splits is keyed by the size of the prefix of text that each spells.
	splits := map[int]split{0: {}}
	for _, reportedID := range tokenIDs {
		extended := map[int]split{}
		for start, previous := range splits {
			for end := start + 1; end <= len(text); end++ {
				tokenID := reportedID
				if tokenID == engine.UnknownTokenID {
					tokenID = v.tokenIDs[text[start:end]]
				}
				if v.pieces[tokenID] == text[start:end] {
					_, hasOther := extended[end]
					extended[end] = split{append(slices.Clip(previous.tokenIDs), tokenID), previous.isAmbiguous || hasOther}
				}
			}
		}
		splits = extended
	}
	if whole := splits[len(text)]; !whole.isAmbiguous {
		return whole.tokenIDs
	}
	return nil
}
