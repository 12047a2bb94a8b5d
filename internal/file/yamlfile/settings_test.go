package yamlfile

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSettingsMergeByKeyAndKeepScalarText(t *testing.T) {
	var base, overrides Settings
	require.NoError(t, Decode([]byte("a: {b: 1.10, c: [x, y], d: 1}\nempty:\ntext: |\n  two\n  lines\n"), &base))
	require.NoError(t, Decode([]byte("a: {c: [1e3], d: []}"), &overrides))
	content, err := Encode(base.Merge(overrides).With("a.e.f", time.Minute))
	require.NoError(t, err)
	require.Equal(t, "a:\n  b: 1.10\n  c:\n    - 1e3\n  d: []\n  e:\n    f: 1m0s\nempty: null\ntext: |\n  two\n  lines\n", string(content))
	require.Len(t, base["a"].mapping, 3, "Merge must not modify its receiver")
}

func TestSettingsRejectInvalidDocuments(t *testing.T) {
	aliasBomb := "k0: &k0 [x]\n"
	for level := range 10 {
		aliasBomb += fmt.Sprintf("k%d: &k%[1]d [%s]\n", level+1, strings.Repeat(fmt.Sprintf("*k%d,", level), 10))
	}
	for text, expected := range map[string]string{
		"a: {b: 1, b: 2}": "already defined",
		"a: &a {b: *a}":   "contains itself",
		aliasBomb:         "excessive aliasing",
	} {
		require.ErrorContains(t, Decode([]byte(text), &Settings{}), expected)
	}
}

func TestNumberWithLeadingZeroIsAnError(t *testing.T) {
	var target struct{ Slots int }
	require.ErrorContains(t, Decode([]byte("slots: 010"), &target), "`010` into int")
}

func TestKeyWithoutAValueOverridesNothing(t *testing.T) {
	var base, overrides Settings
	require.NoError(t, Decode([]byte("limits: {max_tokens: 100}\nslots: 4\n"), &base))
	require.NoError(t, Decode([]byte("limits:\n  # connections: 5\nslots: ~\n"), &overrides))
	content, err := Encode(base.Merge(overrides))
	require.NoError(t, err)
	require.Equal(t, "limits:\n  max_tokens: 100\nslots: 4\n", string(content))
}

func TestIntegerWithAThousandsSeparatorIsAnError(t *testing.T) {
	var target struct {
		Slots int
		Share float64
		Name  string
	}
	require.ErrorContains(t, Decode([]byte("share: 1.000\nslots: 32.000"), &target), "line 2: slots: a number that ends in .000 is ambiguous")
	require.NoError(t, Decode([]byte("share: 1.000\nname: 2.000\nslots: 1e3"), &target))
	require.Equal(t, "{1000 1 2.000}", fmt.Sprint(target))

	var passed Settings
	require.NoError(t, Decode([]byte("slots: 32.000"), &passed))
	content, err := Encode(passed)
	require.NoError(t, err)
	require.ErrorContains(t, DecodeGenerated(content, &target), `"slots: 32.000": a number that ends in .000`)
}
