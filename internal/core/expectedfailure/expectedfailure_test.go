package expectedfailure

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type recordingReporter struct {
	failureRecorder
}

func (*recordingReporter) Helper()             {}
func (*recordingReporter) Logf(string, ...any) {}

func TestRunPassesWhileAnAssertionFails(t *testing.T) {
	var reporter recordingReporter
	Run(&reporter, "B1", func(t require.TestingT) {
		require.Equal(t, 1, 2)
		reporter.Errorf("the check continued after a failed requirement")
	})
	require.Empty(t, reporter.messages)
}

func TestRunFailsOnceEveryAssertionHolds(t *testing.T) {
	var reporter recordingReporter
	Run(&reporter, "B1", func(t require.TestingT) { require.Positive(t, 1) })
	require.Len(t, reporter.messages, 1)
	require.Contains(t, reporter.messages[0], "B1 no longer shows")
}
