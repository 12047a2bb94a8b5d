package clientapi

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
)

const (
	// parsedSizeLimit is the total size of the large bodies that are parsed at once.
	parsedSizeLimit = 32 << 20
	// A body below largeBodySize never waits for another.
	largeBodySize = 256 << 10
)

// requestParser bounds the memory of parsing, which Limits.RequestMemory does not
// count. A body of many short members or messages briefly needs over 8 times its size.
type requestParser struct {
	tokenLimit int
	parsedSize *semaphore.Weighted
}

func newRequestParser(tokenLimit int) requestParser {
	return requestParser{tokenLimit, semaphore.NewWeighted(parsedSizeLimit)}
}

func (p requestParser) parseBody(endpoint workerv1.Endpoint, body []byte) (openaiwire.Request, *openaiwire.RequestError) {
	if size := int64(min(len(body), parsedSizeLimit)); size >= largeBodySize {
		_ = p.parsedSize.Acquire(context.Background(), size) // Only an ended context is an error.
		defer p.parsedSize.Release(size)
	}
	return openaiwire.ParseRequest(endpoint, body, p.tokenLimit)
}
