package units

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v4"
)

func TestParseBytes(t *testing.T) {
	for text, expected := range map[string]Bytes{"64MB": 64 * MB, "64 MiB": 64 * MiB, "1.5gb": 1500 * MB, " 17 ": 17} {
		size, err := ParseBytes(text)
		require.NoError(t, err, text)
		require.Equal(t, expected, size, text)
	}
	for _, text := range []string{"", "-1", "1,5GB", "12 blocks", "10EiB"} {
		_, err := ParseBytes(text)
		require.Error(t, err, text)
	}
}

func TestParseBandwidth(t *testing.T) {
	for text, expected := range map[string]Bandwidth{
		"10Gbit": 10 * Gbit, "10 Gb/s": 10 * Gbit, "100Mbps": 100 * Mbit, "100 MBIT/S": 100 * Mbit,
		"25MB/s": 25e6, "1 MiB/s": 1 << 20, "0": 0,
	} {
		rate, err := ParseBandwidth(text)
		require.NoError(t, err, text)
		require.InDelta(t, float64(expected), float64(rate), 0, text)
	}
	for _, text := range []string{"", "100", "25MB", "100MBPS", "-1Mbit", "1.2.3Mbit"} {
		_, err := ParseBandwidth(text)
		require.Error(t, err, text)
	}
}

func TestValuesSurviveEncoding(t *testing.T) {
	type record struct {
		Size Bytes
		Rate Bandwidth
	}
	expected := record{Size: 123456789, Rate: 37 * Mbit}
	var fromYAML, fromJSON record
	encoded, err := yaml.Marshal(expected)
	require.NoError(t, err)
	require.NoError(t, yaml.Unmarshal(encoded, &fromYAML))
	require.Equal(t, expected, fromYAML)
	encoded, err = json.Marshal(expected)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &fromJSON))
	require.Equal(t, expected, fromJSON)
	require.Error(t, yaml.Unmarshal([]byte("rate: 100"), &fromYAML), "a bandwidth without a unit is ambiguous")
}
