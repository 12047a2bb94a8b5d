// Package loadmeter counts a router's open streams by cohort, age and version,
// for the control group's capacity planner.
package loadmeter

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	// ageResolution makes the cost of a report independent of the number of streams.
	ageResolution = 100 * time.Millisecond
	// rateTimeConstant smooths the request rates, and one below minRequestRate is reported as 0.
	rateTimeConstant = 15 * time.Second
	minRequestRate   = 1e-3
)

// Meter is safe for concurrent use. The zero value has no streams.
type Meter struct {
	mutex sync.Mutex
	// origin is the time of the first stream, before which the maps are nil.
	origin time.Time
	// waitingCounts is the part of cohortCounts that has no version.
	cohortCounts, waitingCounts [core.CohortCount]uint32
	// requestRates has decayed until sampledAt.
	requestRates [core.CohortCount]float32
	sampledAt    time.Time
	// startCounts is keyed by the time after origin, rounded to ageResolution. No count in either map is 0.
	startCounts   map[time.Duration]uint32
	versionCounts map[core.Digest]uint32
	// regional also counts the streams of regional API keys. It is nil until the first.
	regional atomic.Pointer[Meter]
}

// Entry is one open stream. The methods of the zero value do nothing.
type Entry struct {
	meter  *Meter
	cohort core.Cohort
	start  time.Duration
	digest core.Digest
	// regional is nil, or the stream's entry in meter.regional.
	regional *Entry
}

// OpenStream counts a stream until the result is closed.
func (m *Meter) OpenStream(cohort core.Cohort, now time.Time) Entry {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.origin.IsZero() {
		m.origin, m.startCounts, m.versionCounts = now, map[time.Duration]uint32{}, map[core.Digest]uint32{}
	}
	entry := Entry{meter: m, cohort: cohort, start: now.Sub(m.origin).Round(ageResolution)}
	m.cohortCounts[cohort]++
	m.waitingCounts[cohort]++
	m.requestRates[cohort] += float32(1 / rateTimeConstant.Seconds())
	m.startCounts[entry.start]++
	return entry
}

// OpenRegionalStream is OpenStream for a stream that cannot leave the router's region.
func (m *Meter) OpenRegionalStream(cohort core.Cohort, now time.Time) Entry {
	if m.regional.Load() == nil {
		m.regional.CompareAndSwap(nil, &Meter{})
	}
	entry := m.OpenStream(cohort, now)
	entry.regional = new(m.regional.Load().OpenStream(cohort, now))
	return entry
}

// SetVersion records the version that the stream occupies a slot of, or none with the zero digest.
func (e *Entry) SetVersion(digest core.Digest) {
	if e.meter == nil || digest == e.digest {
		return
	}
	if e.regional != nil {
		e.regional.SetVersion(digest)
	}
	e.meter.mutex.Lock()
	defer e.meter.mutex.Unlock()
	e.removeFromVersionLocked()
	if e.digest = digest; digest.IsZero() {
		e.meter.waitingCounts[e.cohort]++
	} else {
		e.meter.versionCounts[digest]++
	}
}

func (e *Entry) removeFromVersionLocked() {
	if e.digest.IsZero() {
		e.meter.waitingCounts[e.cohort]--
	} else {
		decrementCount(e.meter.versionCounts, e.digest)
	}
}

// Close removes the stream, and resets e to the zero value.
func (e *Entry) Close() {
	meter := e.meter
	if meter == nil {
		return
	}
	if e.regional != nil {
		e.regional.Close()
	}
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	meter.cohortCounts[e.cohort]--
	decrementCount(meter.startCounts, e.start)
	e.removeFromVersionLocked()
	*e = Entry{}
}

func decrementCount[Key comparable](counts map[Key]uint32, key Key) {
	if counts[key] > 1 {
		counts[key]--
	} else {
		delete(counts, key)
	}
}

func (m *Meter) decayRates(now time.Time) {
	elapsed := max(now.Sub(cmp.Or(m.sampledAt, now)), 0)
	factor := float32(math.Exp(-elapsed.Seconds() / rateTimeConstant.Seconds()))
	m.sampledAt = now
	for cohort := range m.requestRates {
		if m.requestRates[cohort] *= factor; m.requestRates[cohort] < minRequestRate {
			m.requestRates[cohort] = 0
		}
	}
}

func cloneWithoutTrailingZeros[Number uint32 | float32](values []Number) []Number {
	for len(values) > 0 && values[len(values)-1] == 0 {
		values = values[:len(values)-1]
	}
	return slices.Clone(values)
}

// SampleReport returns the open streams at now.
func (m *Meter) SampleReport(now time.Time) *controlv1.LoadReport {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.decayRates(now)
	report := &controlv1.LoadReport{
		CohortStreamCounts: cloneWithoutTrailingZeros(m.cohortCounts[:]), CohortRequestRates: cloneWithoutTrailingZeros(m.requestRates[:]),
		CohortWaitingCounts: cloneWithoutTrailingZeros(m.waitingCounts[:]), YoungerStreamCounts: make([]uint32, controlapi.AgeLimitCount),
	}
	for index := range report.YoungerStreamCounts {
		earliestStart := now.Sub(m.origin) - controlapi.GetAgeLimit(index)
		for start, streamCount := range m.startCounts {
			if start > earliestStart {
				report.YoungerStreamCounts[index] += streamCount
			}
		}
	}
	for digest, streamCount := range m.versionCounts {
		report.Versions = append(report.Versions, &controlv1.VersionLoad{Digest: digest[:], StreamCount: streamCount})
	}
	if regional := m.regional.Load(); regional != nil {
		report.Regional = regional.SampleReport(now)
	}
	return report
}
