package openai

import (
	"context"
	"strconv"
	"sync"

	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
)

// vocabularyCache holds llama-server's token IDs by their text. That server omits
// the ID of each token that speculative decoding accepted, and /tokenize need not
// return a token for its own text. The zero value is empty.
type vocabularyCache struct {
	mutex    sync.Mutex
	tokenIDs map[string]string
}

// getVocabulary fetches the vocabulary at its first call. It is empty if the server reports no size for it.
func (c *call) getVocabulary(ctx context.Context) (map[string]string, *workerv1.End) {
	c.vocabulary.mutex.Lock()
	defer c.vocabulary.mutex.Unlock()
	if c.vocabulary.tokenIDs != nil || c.model.Metadata.VocabularySize == 0 {
		return c.vocabulary.tokenIDs, nil
	}
	allIDs := make([]string, c.model.Metadata.VocabularySize)
	for index := range allIDs {
		allIDs[index] = strconv.Itoa(index)
	}
	response, failure := c.fetchObject(ctx, "/tokenize", `{"with_pieces":true}`, openaiwire.Member{Name: "content", Value: formatTokenIDs(allIDs)})
	if failure != nil {
		return nil, failure
	}
	c.vocabulary.tokenIDs = make(map[string]string, len(allIDs))
	// A byte's fallback token precedes the ordinary token with the same text, which replaces it here.
	for _, token := range response.Get("tokens").ForEach {
		if piece := token.Get("piece"); piece.Type == gjson.String && piece.Str != "" {
			c.vocabulary.tokenIDs[piece.Str] = token.Get("id").Raw
		}
	}
	return c.vocabulary.tokenIDs, nil
}

// restoreTokenIDs returns saved, the request's checkpoint, with the IDs that the vocabulary can restore.
func (c *call) restoreTokenIDs(ctx context.Context, body clientBody, saved checkpoint) (checkpoint, *workerv1.End) {
	// With a stop sequence, one event can join tokens whose text is that of a single other
	// token. A greedy engine generates them again instead.
	if !saved.lacksTokenIDs || len(body.members["stop"].Array()) > 0 && c.isGreedy(body) {
		return saved, nil
	}
	vocabulary, failure := c.getVocabulary(ctx)
	return decodeCheckpoint(c.request.Checkpoint, vocabulary), failure
}
