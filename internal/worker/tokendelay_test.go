package worker

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDelayedTokensPrecedeTheEnd(t *testing.T) {
	f := newFixture(t, keepDefaults)
	v1 := f.activateVersion(f.pushVersion("v1"))
	expected := f.runRequest(v1, 20).text
	f.allowsTokenDelay = true
	delayed := f.runRequest(v1, 20)
	require.Equal(t, expected, delayed.text)
	require.EqualValues(t, 20, delayed.tokenCount.Load())
}
