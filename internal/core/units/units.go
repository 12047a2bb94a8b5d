// Package units parses and prints sizes and bandwidths in files and flags.
package units

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
)

// Bytes is a size. Its text form takes decimal (64MB) and binary (64 MiB)
// units in any letter case. JSON encodes it as a number.
type Bytes int64

// Decimal and binary sizes.
const (
	KB  Bytes = 1e3
	MB  Bytes = 1e6
	GB  Bytes = 1e9
	TB  Bytes = 1e12
	KiB Bytes = 1 << 10
	MiB Bytes = 1 << 20
	GiB Bytes = 1 << 30
)

// ParseBytes parses a size such as "64MB", "64 MiB" or "1024".
func ParseBytes(text string) (Bytes, error) {
	// A comma is a thousands separator in some locales and a decimal point in others.
	if strings.Contains(text, ",") {
		return 0, fmt.Errorf("size %q is ambiguous: write it without a comma", text)
	}
	size, err := humanize.ParseBytes(strings.TrimSpace(text))
	if err != nil || size > math.MaxInt64 {
		return 0, fmt.Errorf("invalid size %q: expected a value such as 64MB or 2GiB", text)
	}
	return Bytes(size), nil
}

// String returns a rounded size for display.
func (b Bytes) String() string { return humanize.SIWithDigits(float64(b), 2, "B") }

// Set implements pflag.Value.
func (b *Bytes) Set(text string) (err error) {
	*b, err = ParseBytes(text)
	return err
}

// Type implements pflag.Value.
func (*Bytes) Type() string { return "size" }

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Bytes) UnmarshalText(text []byte) error { return b.Set(string(text)) }

// UnmarshalJSON decodes the number that encoding/json writes for Bytes.
func (b *Bytes) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, (*int64)(b)) }

// Bandwidth is a rate in bytes per second. Its text form needs a unit, of bits
// (10Gbit, 100Mbps, 10Gb/s) or of bytes (25MB/s, 1GiB/s). JSON encodes it as a number.
type Bandwidth float64

// Common bandwidths.
const (
	Mbit Bandwidth = 1e6 / 8
	Gbit Bandwidth = 1e9 / 8
)

// SelectLowerCap treats 0 as no cap.
func SelectLowerCap(first, second Bandwidth) Bandwidth {
	return cmp.Or(min(first, second), first, second)
}

var (
	bitRatePattern  = regexp.MustCompile(`^([0-9.]+ *(?i:[kmgt]i?)?)(?:(?i:bits?(?:/s)?)|b(?i:ps|/s))$`)
	byteRatePattern = regexp.MustCompile(`^([0-9.]+ *(?i:[kmgt]i?)?)B(?i:/s)$`)
)

// ParseBandwidth parses a rate such as "10Gbit" or "25MB/s". Only "0" needs no unit.
func ParseBandwidth(text string) (Bandwidth, error) {
	text = strings.TrimSpace(text)
	if text == "0" {
		return 0, nil
	}
	match, unitsPerByte := bitRatePattern.FindStringSubmatch(text), Bandwidth(8)
	if match == nil {
		match, unitsPerByte = byteRatePattern.FindStringSubmatch(text), 1
	}
	if match != nil {
		if amount, err := ParseBytes(match[1]); err == nil {
			return Bandwidth(amount) / unitsPerByte, nil
		}
	}
	return 0, fmt.Errorf("invalid bandwidth %q: expected a value such as 100Mbit or 25MB/s", text)
}

// String returns a rounded rate in bits per second, for display.
func (b Bandwidth) String() string { return humanize.SIWithDigits(float64(b)*8, 2, "bit/s") }

// Set implements pflag.Value.
func (b *Bandwidth) Set(text string) (err error) {
	*b, err = ParseBandwidth(text)
	return err
}

// Type implements pflag.Value.
func (*Bandwidth) Type() string { return "bandwidth" }

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Bandwidth) UnmarshalText(text []byte) error { return b.Set(string(text)) }

// UnmarshalJSON decodes the number that encoding/json writes for Bandwidth.
func (b *Bandwidth) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, (*float64)(b)) }

// MarshalYAML writes the rate with a unit, exact to one bit per second.
func (b Bandwidth) MarshalYAML() (any, error) {
	return strconv.FormatFloat(float64(b)*8, 'f', 0, 64) + "bit/s", nil
}
