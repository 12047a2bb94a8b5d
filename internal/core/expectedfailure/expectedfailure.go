// Package expectedfailure runs the assertions that an open bug breaks.
package expectedfailure

import (
	"fmt"
	"runtime"
	"strings"

	"github.com/stretchr/testify/require"
)

// Reporter is the part of testing.TB that Run uses.
type Reporter interface {
	Helper()
	Logf(format string, arguments ...any)
	Errorf(format string, arguments ...any)
}

// Run calls check, which asserts the correct behavior, and fails t if every assertion holds. bugID names a file of journal/bugs.
// A test's set-up belongs outside check, so that its failure is not mistaken for the bug.
func Run(t Reporter, bugID string, check func(t require.TestingT)) {
	t.Helper()
	var recorder failureRecorder
	done := make(chan struct{})
	go func() {
		defer close(done)
		check(&recorder)
	}()
	<-done
	if len(recorder.messages) == 0 {
		t.Errorf("bug %s no longer shows: make this a regular test, and remove the bug from the README's known issues", bugID)
		return
	}
	t.Logf("expected failure of bug %s:%s", bugID, strings.Join(recorder.messages, "\n"))
}

type failureRecorder struct {
	messages []string
}

func (r *failureRecorder) Errorf(format string, arguments ...any) {
	r.messages = append(r.messages, fmt.Sprintf(format, arguments...))
}

func (*failureRecorder) FailNow() {
	runtime.Goexit()
}
