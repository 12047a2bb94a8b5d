package worker

import (
	"log/slog"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/file/statefile"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	// swapMismatchesFileName is in the data directory. Its record is a list of encoded verdicts.
	swapMismatchesFileName      = "swap-mismatches.json"
	swapMismatchesFormatVersion = 1
)

// swapMismatches keeps every mismatched verdict that the worker has seen. The control
// group can lose one by a restore, or drop it for the verdicts of later scopes.
type swapMismatches struct {
	path   string
	logger *slog.Logger

	mutex    sync.Mutex
	verdicts []*controlv1.SwapVerdict
}

// openSwapMismatches logs an unreadable file, and then depends on the control group's verdicts.
func openSwapMismatches(path string, logger *slog.Logger) *swapMismatches {
	mismatches := &swapMismatches{path: path, logger: logger}
	encodedVerdicts, err := statefile.Read[[][]byte](path, swapMismatchesFormatVersion)
	for _, encoded := range encodedVerdicts {
		verdict := &controlv1.SwapVerdict{}
		if err = proto.Unmarshal(encoded, verdict); err != nil {
			break
		}
		mismatches.verdicts = append(mismatches.verdicts, verdict)
	}
	if err != nil {
		logger.Error("cannot read the mismatched swaps", "path", path, "error", err)
	}
	return mismatches
}

// findVerdict returns nil unless exactly scope has had a mismatch.
func (m *swapMismatches) findVerdict(scope *controlv1.SwapScope) *controlv1.SwapVerdict {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if index := slices.IndexFunc(m.verdicts, func(verdict *controlv1.SwapVerdict) bool { return proto.Equal(verdict.GetScope(), scope) }); index >= 0 {
		return m.verdicts[index]
	}
	return nil
}

// recordVerdicts stores the new mismatches of desired. Only one goroutine may call it.
func (m *swapMismatches) recordVerdicts(desired *controlv1.DesiredState) {
	for _, verdict := range desired.GetSwapVerdicts() {
		if verdict.GetResult() != controlv1.SwapVerdict_RESULT_MISMATCHED || m.findVerdict(verdict.GetScope()) != nil {
			continue
		}
		m.mutex.Lock()
		m.verdicts = append(m.verdicts, verdict)
		m.mutex.Unlock()
		if err := m.writeFile(); err != nil {
			m.logger.Warn("cannot store the mismatched swaps", "path", m.path, "error", err)
		}
	}
}

func (m *swapMismatches) writeFile() (err error) {
	encodedVerdicts := make([][]byte, len(m.verdicts))
	for index, verdict := range m.verdicts {
		if encodedVerdicts[index], err = proto.Marshal(verdict); err != nil {
			return err
		}
	}
	return statefile.Write(m.path, swapMismatchesFormatVersion, encodedVerdicts)
}
