package pki

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/gulmora/gulmora/internal/file/disk"
)

// RotationStep is one of the three steps that replace an authority. Holders
// whose files are from consecutive steps trust each other.
type RotationStep string

const (
	// RotationPrepare adds a new authority to the trusted ones.
	RotationPrepare RotationStep = "prepare"
	// RotationSwitch makes the new authority the signer.
	RotationSwitch RotationStep = "switch"
	// RotationFinish stops trusting the old authority.
	RotationFinish RotationStep = "finish"
)

// CheckRotationStep returns an error if step is out of order. Without a rotation, RotationFinish counts as repeated.
func CheckRotationStep(directory string, step RotationStep) (isRepeated bool, err error) {
	lastStep, expectedStep := RotationFinish, RotationPrepare
	if fileExists(filepath.Join(directory, nextAuthorityFile)) {
		lastStep, expectedStep = RotationPrepare, RotationSwitch
	} else if fileExists(filepath.Join(directory, previousAuthorityFile)) {
		lastStep, expectedStep = RotationSwitch, RotationFinish
	}
	if step != lastStep && step != expectedStep {
		return false, fmt.Errorf("the next step is %q, not %q", expectedStep, step)
	}
	return step == lastStep, nil
}

// RotateAuthority applies step to the authority in directory, if CheckRotationStep permits it. A repetition changes nothing.
func RotateAuthority(directory string, step RotationStep) error {
	current := filepath.Join(directory, currentAuthorityFile)
	next := filepath.Join(directory, nextAuthorityFile)
	previous := filepath.Join(directory, previousAuthorityFile)
	currentContent, err := os.ReadFile(current)
	if err != nil {
		return err
	}
	switch isRepeated, err := CheckRotationStep(directory, step); {
	case isRepeated || err != nil:
		return err
	case step == RotationPrepare:
		return createAuthorityFile(next)
	case step == RotationSwitch:
		if err := writeAuthorityFile(previous, currentContent); err != nil {
			return err
		}
		return cmp.Or(os.Rename(next, current), disk.SyncPath(disk.System{}, directory))
	default:
		return cmp.Or(os.Remove(previous), disk.SyncPath(disk.System{}, directory))
	}
}

// PreviewRotation returns the authority as it will be after RotationSwitch or RotationFinish.
func PreviewRotation(directory string, step RotationStep) (*Authority, error) {
	if step == RotationSwitch {
		return loadAuthorityFiles(directory, nextAuthorityFile, currentAuthorityFile)
	}
	return loadAuthorityFiles(directory, currentAuthorityFile)
}

func fileExists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, os.ErrNotExist)
}
