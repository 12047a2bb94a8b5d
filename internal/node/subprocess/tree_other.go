//go:build !linux

package subprocess

import "os"

func findOwnExecutable() (string, error) { return os.Executable() }

// adoptOrphans does nothing: only Linux has subreapers, so here a tree is its process group.
func adoptOrphans() error { return nil }

func killDescendants() {}

func killGroupAtExit(int) error { return nil }

// SampleActivity returns the zero Activity, because only Linux is sampled.
func (t *Tree) SampleActivity() Activity { return Activity{} }
