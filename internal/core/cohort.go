package core

import (
	"bytes"
	"iter"
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// Cohort is a group of clients that change epoch at one instant.
type Cohort uint32

const (
	// DefaultCohort has every request without a client ID.
	DefaultCohort Cohort = 0
	// ClientCohortCount is the number of cohorts that client IDs select.
	ClientCohortCount = 256
	// CohortCount includes DefaultCohort.
	CohortCount = ClientCohortCount + 1
)

// HashClientID never returns 0. Routers of all releases must agree on it and on
// SelectCohort, or a client's epoch could decrease.
func HashClientID(clientID string) uint64 { return max(xxhash.Sum64String(clientID), 1) }

// SelectCohort returns the cohort of a result of HashClientID, or DefaultCohort for 0.
func SelectCohort(clientHash uint64) Cohort {
	if clientHash == 0 {
		return DefaultCohort
	}
	return 1 + Cohort(clientHash>>56)
}

// CohortSet is a bitmap of cohorts. The zero value is empty.
type CohortSet [(CohortCount + 7) / 8]byte

var allCohorts = func() (all CohortSet) {
	for cohort := range Cohort(CohortCount) {
		all.Add(cohort)
	}
	return all
}()

// GetAllCohorts returns the full set.
func GetAllCohorts() CohortSet { return allCohorts }

// DecodeCohortSet is the inverse of CohortSet.Encode. It ignores bits from CohortCount on.
func DecodeCohortSet(encoded []byte) CohortSet {
	var set CohortSet
	copy(set[:], encoded)
	return set.Intersect(allCohorts)
}

// Encode returns the bitmap without trailing zero bytes.
func (s CohortSet) Encode() []byte { return bytes.TrimRight(s[:], "\x00") }

// Add requires that cohort is below CohortCount.
func (s *CohortSet) Add(cohort Cohort) { s[cohort/8] |= 1 << (cohort % 8) }

// Contains reports whether cohort is in s.
func (s CohortSet) Contains(cohort Cohort) bool {
	return cohort < CohortCount && s[cohort/8]&(1<<(cohort%8)) != 0
}

// IsEmpty reports whether s has no cohort.
func (s CohortSet) IsEmpty() bool { return s == CohortSet{} }

// Len returns the number of cohorts in s.
func (s CohortSet) Len() int {
	cohortCount := 0
	for _, element := range s {
		cohortCount += bits.OnesCount8(element)
	}
	return cohortCount
}

// Union returns the cohorts that are in s or in other.
func (s CohortSet) Union(other CohortSet) CohortSet {
	for index := range s {
		s[index] |= other[index]
	}
	return s
}

// Subtract returns the cohorts of s that are not in other.
func (s CohortSet) Subtract(other CohortSet) CohortSet {
	for index := range s {
		s[index] &^= other[index]
	}
	return s
}

// Intersect returns the cohorts that are in both s and other.
func (s CohortSet) Intersect(other CohortSet) CohortSet { return s.Subtract(s.Subtract(other)) }

// All iterates over s in increasing order.
func (s CohortSet) All() iter.Seq[Cohort] {
	return func(yield func(Cohort) bool) {
		for index, element := range s {
			for ; element != 0; element &= element - 1 {
				if !yield(Cohort(8*index + bits.TrailingZeros8(element))) {
					return
				}
			}
		}
	}
}
