//go:build !linux

package disk

import "os"

// reserveSpace leaves the file sparse, so a full disk fails a later write.
func reserveSpace(*os.File, int64) error { return nil }
