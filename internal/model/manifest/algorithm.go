package manifest

import (
	"fmt"
	"strings"
)

// Algorithm is a block hash function. Its value is stored in manifests.
type Algorithm uint8

const (
	// BLAKE3 is the default.
	BLAKE3 Algorithm = 0
	// SHA256 is FIPS-approved. It is off by default because it costs two to four
	// times the CPU on amd64. Select it where policy requires it. See
	// journal/block-hash.md.
	SHA256 Algorithm = 1
)

// ParseAlgorithm parses "blake3" or "sha256", in any letter case.
func ParseAlgorithm(name string) (Algorithm, error) {
	for _, algorithm := range []Algorithm{BLAKE3, SHA256} {
		if strings.EqualFold(name, algorithm.String()) {
			return algorithm, nil
		}
	}
	return 0, fmt.Errorf("hash algorithm %q is unknown, expected %s or %s", name, BLAKE3, SHA256)
}

// String returns the name that ParseAlgorithm accepts.
func (a Algorithm) String() string {
	if a == SHA256 {
		return "sha256"
	}
	return "blake3"
}
