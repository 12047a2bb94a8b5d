// Package subprocess starts child processes, and observes and ends their whole trees.
//
// A Tree runs under a reaper: a second process of the calling binary, which
// adopts orphaned descendants, and kills them all when the program or the caller
// exits. Importing this package is enough for a binary to act as the reaper.
package subprocess
