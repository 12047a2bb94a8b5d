package worker

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/model/release"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

func TestReportOfAFailedCheckIsShort(t *testing.T) {
	long := strings.Repeat("word|", 15_000)
	runWithFixture(t, func(*Config) {}, func(t *testing.T, f *fixture) {
		for expected, check := range map[string]string{
			"matches": "{name: a, request: {prompt: a}, forbid: '" + long + "[0-9a-f]'}",
			"got":     "{name: '" + long + "', request: {prompt: a}, expect: '" + long + "never'}",
			"unknown": "{unknown" + strings.Repeat("a", 900) + ": 1, " + "b" + strings.Repeat("b", 900) + ": 1, " + strings.Repeat("c", 900) + ": 1}",
		} {
			target := f.pushFiles("v", enginetest.Files{release.FileName: []byte("checks: [" + check + "]")})
			f.setTarget(target)
			message := f.waitForState(target, stateFailed).GetError()
			require.Less(t, len(message), 2100)
			require.Contains(t, message, expected)
		}
	})
}
