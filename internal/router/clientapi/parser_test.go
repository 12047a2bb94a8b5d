package clientapi

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

func TestOnlyLargeBodiesWaitForOthersToBeParsed(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		parser, promptSizes := newRequestParser(1), []int{1, largeBodySize, parsedSizeLimit + 1}
		require.True(t, parser.parsedSize.TryAcquire(parsedSizeLimit))
		parsedSizes := make(chan int, len(promptSizes))
		for _, size := range promptSizes {
			go func() {
				_, err := parser.parseBody(workerv1.Endpoint_ENDPOINT_COMPLETIONS, []byte(`{"prompt":"`+strings.Repeat("x", size)+`"}`))
				assert.Nil(t, err)
				parsedSizes <- size
			}()
		}
		synctest.Wait()
		require.Equal(t, 1, <-parsedSizes)
		require.Empty(t, parsedSizes)

		parser.parsedSize.Release(parsedSizeLimit)
		require.ElementsMatch(t, promptSizes[1:], []int{<-parsedSizes, <-parsedSizes})
	})
}
