package load

import (
	"bytes"
	"compress/gzip"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/file/yamlfile"
)

func TestGroupSendsItsOwnKeyAndFewDistinctCompressedBodies(t *testing.T) {
	config, target := DefaultConfig(), Target{APIKey: "main", Routers: []Router{{Site: "east", URL: "http://127.0.0.1:1"}}}
	class := RequestClass{PromptTokens: Length{Mean: 10}, OutputTokens: Length{Mean: 2}, IsCompressed: true, PaddingSize: 1000, DistinctCount: 3}
	config.Groups = []Group{{Name: "batch", Key: &GroupKey{}, Mix: []RequestClass{class}}}
	_, err := New(config, target)
	require.ErrorContains(t, err, "--group-key batch=")
	target.GroupKeys = map[string]string{"batch": "own"}
	generator, err := New(config, target)
	require.NoError(t, err)

	random, mix, bodies := rand.New(rand.NewPCG(1, 2)), generator.groupMixes[config.Groups[0].Name], map[string]bool{}
	for range 100 {
		next := generator.sampleRequest(random, mix, generator.sites[0], 1)
		next.Group = "batch"
		encoded := generator.encoder.encodeRequest(next)
		require.Subset(t, encoded.headers, [][2]string{{"Authorization", "Bearer own"}, {"Content-Encoding", "gzip"}})
		reader, err := gzip.NewReader(bytes.NewReader(encoded.body))
		require.NoError(t, err)
		body, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, append(generator.encoder.encodeJSON(&next.Request), bytes.Repeat([]byte(" "), 1000)...), body)
		bodies[string(body)] = true
	}
	require.Len(t, bodies, 3)
}

func TestGroupBehaviorIgnoresLetterCase(t *testing.T) {
	var group Group
	require.NoError(t, yamlfile.Decode([]byte("behavior: Never_Read"), &group))
	require.Equal(t, BehaviorNeverRead, group.Behavior)
}
