package cliutil

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPrintTableQuotesUnprintableCells(t *testing.T) {
	var output strings.Builder
	require.NoError(t, PrintTable(&output, []string{"NAME", "ADDRESS"}, [][]string{{"é b", "a\x1bc\nrow:1"}}))
	require.Equal(t, "NAME  ADDRESS\né b   \"a\\x1bc\\nrow:1\"\n", output.String())
}
