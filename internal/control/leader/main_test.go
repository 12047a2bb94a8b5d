package leader_test

import (
	"runtime/debug"
	"testing"
)

func TestMain(m *testing.M) {
	// The fleet models allocate quickly and retain little, so the default setting collects too often.
	debug.SetGCPercent(1600)
	m.Run()
}
