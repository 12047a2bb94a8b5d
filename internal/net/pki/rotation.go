package pki

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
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

// RotateAuthority applies step to the authority in directory. Repeating a step
// changes nothing, and a step out of order is an error.
func RotateAuthority(directory string, step RotationStep) error {
	current := filepath.Join(directory, currentAuthorityFile)
	next := filepath.Join(directory, nextAuthorityFile)
	previous := filepath.Join(directory, previousAuthorityFile)
	currentContent, err := os.ReadFile(current)
	if err != nil {
		return err
	}
	lastStep, expectedStep := RotationFinish, RotationPrepare
	if fileExists(next) {
		lastStep, expectedStep = RotationPrepare, RotationSwitch
	} else if fileExists(previous) {
		lastStep, expectedStep = RotationSwitch, RotationFinish
	}
	switch {
	case step == lastStep:
		return nil
	case step != expectedStep:
		return fmt.Errorf("the next step is %q, not %q", expectedStep, step)
	case step == RotationPrepare:
		return createAuthorityFile(next)
	case step == RotationSwitch:
		if err := writeSecret(previous, currentContent); err != nil {
			return err
		}
		return os.Rename(next, current)
	default:
		return os.Remove(previous)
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
