// Package slowtest marks the tests that `go test -short` omits.
package slowtest

import "testing"

// SkipIfShort is for a test that builds or starts another program, or that takes over about a second.
func SkipIfShort(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("-short omits slow tests")
	}
}
