package units

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShareRequiresAPercentage(t *testing.T) {
	var share Share
	for text, expected := range map[string]string{"1%": "1%", " 0.5 % ": "0.5%", "7%": "7%", "100%": "100%", "0": "0%"} {
		require.NoError(t, share.Set(text))
		require.Equal(t, expected, share.String())
	}
	for _, text := range []string{"1", "0.01", "101%", "-1%", "NaN%", "%", ""} {
		require.ErrorContains(t, share.Set(text), "expected a percentage", text)
	}
}
