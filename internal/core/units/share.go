package units

import (
	"fmt"
	"strconv"
	"strings"
)

// Share is a fraction from 0 to 1. Its text form is a percentage, such as 1% or
// 0.5 %. Only "0" needs no percent sign, because "1" could mean 1% or 100%.
type Share float64

// String returns the percentage.
func (s Share) String() string { return strconv.FormatFloat(100*float64(s), 'g', 10, 64) + "%" }

// Set implements pflag.Value.
func (s *Share) Set(text string) error {
	number, hasSign := strings.CutSuffix(strings.TrimSpace(text), "%")
	percent, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
	isInRange := percent >= 0 && percent <= 100
	if err != nil || !isInRange || !hasSign && percent != 0 {
		return fmt.Errorf("invalid share %q: expected a percentage from 0%% to 100%%, such as 1%%", text)
	}
	*s = Share(percent / 100)
	return nil
}

// Type implements pflag.Value.
func (*Share) Type() string { return "percentage" }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Share) UnmarshalText(text []byte) error { return s.Set(string(text)) }

// MarshalText implements encoding.TextMarshaler.
func (s Share) MarshalText() ([]byte, error) { return []byte(s.String()), nil }
