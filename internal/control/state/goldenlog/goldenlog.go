// Package goldenlog stores logs with the result that a released state machine
// computed for each entry. Tests replay them, and the program in record writes them.
package goldenlog

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"hash/crc32"
	"os"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/released"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// Release is the released binary whose results a log holds.
type Release released.Binary

// Step installs Snapshot if it has one, and otherwise applies Entry.
type Step struct {
	Index           uint64
	Snapshot, Entry []byte
	// Checksum is Release.ComputeChecksum of the entry's result.
	Checksum uint32
}

// Result is the effect of one entry.
type Result struct {
	Snapshot   []byte
	RolloutID  uint64
	IsRejected bool
}

// ApplyStep applies the entry of step to machine.
func ApplyStep(machine *state.State, step Step) (Result, error) {
	entry, err := state.DecodeEntry(step.Entry)
	if err != nil {
		return Result{}, err
	}
	rollout, rejection := machine.Apply(step.Index, entry)
	snapshot, err := machine.EncodeSnapshot()
	return Result{Snapshot: snapshot, RolloutID: rollout.GetId(), IsRejected: rejection != nil}, err
}

// Normalize decodes a snapshot without the parts that may differ between r and a later release, because no rule reads them.
func (r Release) Normalize(encoded []byte) (*controlv1.Snapshot, error) {
	snapshot := &controlv1.Snapshot{}
	if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(encoded, snapshot); err != nil {
		return nil, err
	}
	snapshot.StateMachineVersion = max(snapshot.GetStateMachineVersion(), core.ClusterVersion2)
	for _, result := range snapshot.GetCommandResults() {
		if result.GetRejection() != "" {
			result.Rejection = "rejected"
		}
	}
	if r.ClusterVersion < core.ClusterVersion4 {
		for _, change := range snapshot.GetChanges() {
			change.Arguments = "" // The text lacks the fields that r does not know.
		}
	}
	return snapshot, nil
}

// ComputeChecksum covers the normalized snapshot and the response to the proposer.
func (r Release) ComputeChecksum(result Result) (uint32, error) {
	snapshot, err := r.Normalize(result.Snapshot)
	if err != nil {
		return 0, err
	}
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(snapshot)
	return crc32.ChecksumIEEE(fmt.Append(encoded, result.RolloutID, result.IsRejected)), err
}

// ReadFile returns the steps that WriteFile stored at path.
func ReadFile(path string) (steps []Step, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	reader, err := gzip.NewReader(bytes.NewReader(data))
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	err = gob.NewDecoder(reader).Decode(&steps)
	return steps, err
}

// WriteFile stores steps at path.
func WriteFile(path string, steps []Step) error {
	var data bytes.Buffer
	writer := gzip.NewWriter(&data)
	if err := errors.Join(gob.NewEncoder(writer).Encode(steps), writer.Close()); err != nil {
		return err
	}
	return os.WriteFile(path, data.Bytes(), 0o644)
}
