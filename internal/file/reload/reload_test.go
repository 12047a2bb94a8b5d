package reload_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/file/reload"
)

func parseNumber(contents [][]byte) (int, error) {
	return strconv.Atoi(string(bytes.Join(contents, nil)))
}

func writeFile(t *testing.T, path, content string) string {
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func createFile(t *testing.T, content string) string {
	return writeFile(t, filepath.Join(t.TempDir(), "number"), content)
}

func TestOpenNamesAMissingOrInvalidFile(t *testing.T) {
	for _, path := range []string{filepath.Join(t.TempDir(), "missing"), createFile(t, "invalid")} {
		_, err := reload.Open(parseNumber, path)
		require.ErrorContains(t, err, path)
	}
}

func TestChangeOfAnyFileIsParsedOnceAfterTheCheckInterval(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		second, parseCount := createFile(t, "2"), 0
		value, err := reload.Open(func(contents [][]byte) (int, error) {
			parseCount++
			return parseNumber(contents)
		}, createFile(t, "1"), second)
		require.NoError(t, err)
		writeFile(t, second, "3")
		time.Sleep(reload.CheckInterval - time.Nanosecond)
		require.Equal(t, 12, value.Get())
		time.Sleep(time.Nanosecond)
		require.Equal(t, 13, value.Get())
		time.Sleep(reload.CheckInterval)
		require.Equal(t, 13, value.Get())
		require.Equal(t, 2, parseCount)
	})
}

func TestInvalidOrMissingFileKeepsThePreviousValue(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		path := createFile(t, "1")
		value, err := reload.Open(parseNumber, path)
		require.NoError(t, err)
		getAfterInterval := func() int {
			time.Sleep(reload.CheckInterval)
			return value.Get()
		}
		writeFile(t, path, "invalid")
		require.Equal(t, 1, getAfterInterval())
		require.NoError(t, os.Remove(path))
		require.Equal(t, 1, getAfterInterval())
		writeFile(t, path, "2")
		require.Equal(t, 2, getAfterInterval())
	})
}

func TestSlowReloadBlocksOnlyOneCaller(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		path := createFile(t, "1")
		value, err := reload.Open(func(contents [][]byte) (int, error) {
			time.Sleep(time.Minute)
			return parseNumber(contents)
		}, path)
		require.NoError(t, err)
		writeFile(t, path, "2")
		reloaded := make(chan int)
		go func() { reloaded <- value.Get() }()
		time.Sleep(2 * reload.CheckInterval)
		require.Equal(t, 1, value.Get())
		require.Equal(t, 2, <-reloaded)
	})
}
