package checker

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/history"
)

// WorkerEvent is a change in what a worker contributes to the gate.
type WorkerEvent string

// Workers log each event except WorkerStopped, which their supervisor records.
const (
	WorkerStarted  WorkerEvent = "started"
	WorkerVerified WorkerEvent = "verified"
	WorkerReady    WorkerEvent = "ready"
	WorkerUnready  WorkerEvent = "unready"
	// WorkerReference and WorkerReturned enclose the time in which a worker runs a reference engine in place of serving.
	WorkerReference WorkerEvent = "reference"
	WorkerReturned  WorkerEvent = "returned"
	WorkerStopped   WorkerEvent = "stopped"
	// WorkerReceived is the arrival of a regional request, and no event of the gate.
	WorkerReceived WorkerEvent = "received"
	// WorkerDroppedLines is a gap in the log, and no event of the gate.
	WorkerDroppedLines WorkerEvent = "dropped_lines"
)

// WorkerRecord is one gate record or request record of a worker's log.
type WorkerRecord struct {
	Time      time.Time     `json:"time"`
	Worker    core.NodeName `json:"-"`
	Event     WorkerEvent   `json:"event"`
	Digest    core.Digest   `json:"digest"`
	SlotCount int           `json:"slots"`
	RequestID string        `json:"request_id"`
	// LogsRequests is the worker's log_requests, in a record of WorkerStarted.
	LogsRequests bool `json:"log_requests,omitempty"`
}

// ReadWorkerRecords extracts the gate records and those of regional requests from a worker's JSON log. It skips
// other lines, and a last line that is still being written.
func ReadWorkerRecords(log io.Reader, worker core.NodeName) ([]WorkerRecord, error) {
	var records []WorkerRecord
	reader := bufio.NewReader(log)
	for lineNumber := 1; ; lineNumber++ {
		line, err := reader.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return records, nil
		}
		if err != nil {
			return nil, fmt.Errorf("read log of worker %s: %w", worker, err)
		}
		record := WorkerRecord{Worker: worker}
		if bytes.Contains(line, []byte(`"msg":"request record"`)) {
			record.Event = WorkerReceived
		} else if bytes.Contains(line, []byte(`"msg":"log lines were dropped`)) {
			record.Event = WorkerDroppedLines
		} else if !bytes.Contains(line, []byte(`"msg":"gate record"`)) {
			continue
		}
		if err := json.Unmarshal(line, &record); err != nil {
			return nil, fmt.Errorf("log of worker %s, line %d: %w", worker, lineNumber, err)
		}
		if record.Event != WorkerReceived || history.ParseRegionalID(record.RequestID) != "" {
			records = append(records, record)
		}
	}
}

// workerTimeline is the result of replaying one worker's records.
type workerTimeline struct {
	core.Member
	firstVerifiedAt map[core.Digest]history.Time
	readyIntervals  []readyInterval
	// referenceIntervals continue while the worker is stopped.
	referenceIntervals []interval
}

type interval struct{ from, to history.Time }

func (i interval) overlaps(from, to history.Time) bool { return i.from <= to && i.to >= from }

type readyInterval struct {
	digest    core.Digest
	slotCount int
	interval
}

func replayWorkerRecords(facts Facts) []workerTimeline {
	recordsByWorker := map[core.NodeName][]WorkerRecord{}
	for _, record := range facts.WorkerRecords {
		recordsByWorker[record.Worker] = append(recordsByWorker[record.Worker], record)
	}
	var timelines []workerTimeline
	for _, member := range facts.Workers {
		if member.Role == core.RoleWorker {
			timelines = append(timelines, newWorkerTimeline(member, recordsByWorker[member.Name]))
		}
	}
	return timelines
}

// newWorkerTimeline accepts a ready record only after a verified record from the
// same incarnation.
func newWorkerTimeline(member core.Member, records []WorkerRecord) workerTimeline {
	slices.SortStableFunc(records, func(a, b WorkerRecord) int { return a.Time.Compare(b.Time) })
	timeline := workerTimeline{Member: member, firstVerifiedAt: map[core.Digest]history.Time{}}
	isVerified := map[core.Digest]bool{}
	for _, record := range records {
		at := history.TimeOf(record.Time)
		if last := len(timeline.referenceIntervals) - 1; last >= 0 && (record.Event == WorkerReturned || record.Event == WorkerStarted) {
			timeline.referenceIntervals[last].to = min(timeline.referenceIntervals[last].to, at)
		}
		switch record.Event {
		case WorkerReturned, WorkerReceived, WorkerDroppedLines:
		case WorkerReference:
			timeline.referenceIntervals = append(timeline.referenceIntervals, interval{at, math.MaxInt64})
		case WorkerVerified:
			isVerified[record.Digest] = true
			timeline.firstVerifiedAt[record.Digest] = history.Earliest(timeline.firstVerifiedAt[record.Digest], at)
		case WorkerReady:
			if isVerified[record.Digest] {
				slotCount := min(record.SlotCount, member.SlotCount)
				timeline.readyIntervals = append(timeline.readyIntervals, readyInterval{record.Digest, slotCount, interval{at, math.MaxInt64}})
			}
		case WorkerUnready:
			timeline.endReadiness(record.Digest, at)
		case WorkerStarted, WorkerStopped:
			for digest := range isVerified {
				timeline.endReadiness(digest, at)
			}
			clear(isVerified)
		}
	}
	return timeline
}

func (w workerTimeline) endReadiness(digest core.Digest, at history.Time) {
	for index, interval := range w.readyIntervals {
		if interval.digest == digest {
			w.readyIntervals[index].to = min(interval.to, at)
		}
	}
}

// countReadySlots returns the worker's slots if it was ready at any time in [from, to].
func (w workerTimeline) countReadySlots(digest core.Digest, from, to history.Time) int {
	for _, interval := range w.readyIntervals {
		if interval.digest == digest && interval.overlaps(from, to) {
			return interval.slotCount
		}
	}
	return 0
}

// countGateSlots returns the worker's ready and registered slots. A reference counts on neither side. If the role
// has changed in [from, to], the gate may have seen either, so a ready worker counts and any other does not.
func (w workerTimeline) countGateSlots(digest core.Digest, from, to history.Time) (readySlotCount, registeredSlotCount int) {
	readySlotCount = w.countReadySlots(digest, from, to)
	if slices.ContainsFunc(w.referenceIntervals, func(role interval) bool {
		return role.from <= from && role.to >= to || role.overlaps(from, to) && readySlotCount == 0
	}) {
		return 0, 0
	}
	return readySlotCount, w.SlotCount
}
