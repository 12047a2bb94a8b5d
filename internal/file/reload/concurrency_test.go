package reload

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/bubble"
)

func TestGetWaitsForAConcurrentReloadUnlessItHangs(t *testing.T) {
	for parseDuration, expected := range map[time.Duration]string{100 * time.Millisecond: "new", time.Minute: "old"} {
		bubble.Run(t, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "file")
			require.NoError(t, os.WriteFile(path, []byte("old"), 0o600))
			value, err := Open(func(contents [][]byte) (string, error) {
				time.Sleep(parseDuration)
				return string(contents[0]), nil
			}, path)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path, []byte("new"), 0o600))
			time.Sleep(2 * CheckInterval)
			first := make(chan string)
			go func() { first <- value.Get() }()
			time.Sleep(time.Millisecond)

			start := time.Now()
			second, third := value.Get(), value.Get()
			elapsed := time.Since(start)
			require.Equal(t, []string{"new", expected, expected}, []string{<-first, second, third})
			require.LessOrEqual(t, elapsed, CheckInterval)
		})
	}
}
