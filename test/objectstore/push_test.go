// Package objectstore_test pushes models from a real S3-compatible server.
package objectstore_test

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/synthetic"
)

func newRandomBytes(length int) []byte {
	content := make([]byte, length)
	_, _ = rand.Read(content)
	return content
}

func isObjectRead(response *http.Response) bool { return response.Request.Header.Get("Range") != "" }

func TestPush(t *testing.T) {
	server := startObjectServer(t)
	server.interceptResponses(t, func(*http.Response) {})
	lab := labtest.Start(t, labtest.Options{Topology: labtest.NewTopology()})
	requireFailedPush := func(t *testing.T, location, expectedMessage string) {
		output, err := lab.NewCommand(t.Context(), "model", "push", location, "--name", "failed").CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), expectedMessage)
		require.NotContains(t, lab.Run(t, "model", "list"), "failed")
	}

	t.Run("a paged listing and truncated bodies give the digest of a local copy", func(t *testing.T) {
		files := fstest.MapFS{"weights é+ 1.bin": {Data: newRandomBytes(10_000_001)}, "empty": {}}
		for index := range 1001 {
			files[fmt.Sprintf("parts/%d", index)] = &fstest.MapFile{Data: newRandomBytes(10)}
		}
		for path, file := range files {
			server.putObject(t, "v2/"+path, file.Data)
		}
		server.putObject(t, "v2/marker/", nil)
		server.putObject(t, "v20/other", []byte("another model"))
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, files))
		expected, err := manifest.Build(t.Context(), directory, manifest.Options{})
		require.NoError(t, err)

		var continuationCount, largeReadCount atomic.Int64
		server.interceptResponses(t, func(response *http.Response) {
			if response.Request.URL.Query().Has("continuation-token") {
				continuationCount.Add(1)
			}
			if isObjectRead(response) && response.ContentLength > 1000 && largeReadCount.Add(1) <= 2 {
				response.Body = struct {
					io.Reader
					io.Closer
				}{io.LimitReader(response.Body, 1000), response.Body}
			}
		})
		require.Contains(t, lab.Run(t, "model", "push", "s3://models/v2", "--name", "v2"), expected.Digest().Short())
		require.Positive(t, continuationCount.Load())
		require.Contains(t, lab.Run(t, "rollout", "start", "v2"), "epoch 2")
	})

	// The first change fails a later read, and the others fail the final listing.
	for changedPath, expectedMessage := range map[string]string{"large": `"large" was modified or removed`, "empty": `"empty" was modified`, "new": `"new" was added`} {
		t.Run("a change to "+changedPath+" fails the push", func(t *testing.T) {
			server.putObject(t, changedPath+"/large", newRandomBytes(9<<20))
			server.putObject(t, changedPath+"/empty", nil)
			changeObject := sync.OnceFunc(func() { server.putObject(t, changedPath+"/"+changedPath, newRandomBytes(9<<20)) })
			server.interceptResponses(t, func(response *http.Response) {
				if isObjectRead(response) {
					changeObject()
				}
			})
			requireFailedPush(t, "s3://models/"+changedPath+"/", expectedMessage)
		})
	}

	t.Run("an interrupted push resumes", func(t *testing.T) {
		const fileCount = 300
		for index := range fileCount {
			server.putObject(t, fmt.Sprintf("v3/%03d", index), newRandomBytes(100))
		}
		var isDenying atomic.Bool
		var readCount atomic.Int64
		server.interceptResponses(t, func(response *http.Response) {
			// Hashing reads each file once. Later reads belong to the upload.
			isUpload := isObjectRead(response) && readCount.Add(1) > fileCount
			if isUpload && isDenying.Load() && strings.HasSuffix(response.Request.URL.Path, "/250") {
				response.StatusCode = http.StatusForbidden
			}
		})
		isDenying.Store(true)
		output, err := lab.NewCommand(t.Context(), "model", "push", "s3://models/v3", "--name", "v3", "--stall-timeout", "15s").CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), "s3://models/v3/250")

		isDenying.Store(false)
		readCount.Store(0)
		lab.Run(t, "model", "push", "s3://models/v3", "--name", "v3")
		require.Less(t, readCount.Load()-fileCount, int64(fileCount/2), "reads after hashing")
	})

	t.Run("a fine-tune is coded against a base in the bucket", func(t *testing.T) {
		t.Setenv("XDG_CACHE_HOME", t.TempDir())
		const size = 6_000_000
		baseDirectory := server.putSyntheticModel(t, "base", synthetic.Options{Size: size, Recipe: &synthetic.Recipe{}})
		lab.Run(t, "model", "push", "s3://models/base", "--name", "base")
		for index, flags := range [][]string{nil, {"--base", "s3://models/base"}} {
			name := fmt.Sprint("tuned", index)
			server.putSyntheticModel(t, name, synthetic.Options{From: baseDirectory, Seed: uint64(index + 1), Recipe: &synthetic.Recipe{Drift: 1e-3}})
			output, err := lab.NewCommand(t.Context(), append([]string{"model", "push", "s3://models/" + name, "--name", name, "--json"}, flags...)...).Output()
			require.NoError(t, err)
			var result struct{ Base string }
			require.NoError(t, json.Unmarshal(output, &result))
			require.Equal(t, "base", result.Base)
			t.Setenv("XDG_CACHE_HOME", t.TempDir())
		}
	})

	t.Run("errors name their cause", func(t *testing.T) {
		requireFailedPush(t, "s3://absent/v2", "bucket does not exist")
		requireFailedPush(t, "s3://models/absent", "s3://models/absent/")
		output, err := lab.NewCommand(t.Context(), "model", "push", "s3://models/v2", "--name", "failed", "--base", "s3://absent/v1").CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), "base: scan s3://absent/v1/")
		t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
		requireFailedPush(t, "s3://models/v2", "signature")
	})
}
