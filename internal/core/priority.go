package core

import (
	"fmt"
	"slices"
	"strings"
)

// Priority orders requests when capacity is short. Its values are part of the wire and storage formats.
type Priority int32

// PriorityLow uses only idle capacity, and gives it up to the others.
const (
	PriorityLow    Priority = -1
	PriorityNormal Priority = 0
	PriorityHigh   Priority = 1
)

var priorityNames = []string{"low", "normal", "high"}

// IsValid reports whether p is one of the constants.
func (p Priority) IsValid() bool { return p >= PriorityLow && p <= PriorityHigh }

func (p Priority) String() string {
	if !p.IsValid() {
		return fmt.Sprint(int32(p))
	}
	return priorityNames[p-PriorityLow]
}

// MarshalText implements encoding.TextMarshaler.
func (p Priority) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler. It ignores letter case.
func (p *Priority) UnmarshalText(text []byte) error {
	index := slices.Index(priorityNames, strings.ToLower(string(text)))
	if index < 0 {
		return fmt.Errorf("priority is %q, expected low, normal or high", text)
	}
	*p = PriorityLow + Priority(index)
	return nil
}
