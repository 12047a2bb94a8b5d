package consensus

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/gulmora/gulmora/internal/core"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const recoveryValue = "recovery"

// listApplication replicates a list of values. The values "add NAME" and "remove
// NAME" also edit the registry, and "found LETTER", "legacy", "command", "earlier-command" and "serve" the history.
type listApplication struct {
	Values        []string
	Controls      []core.Member
	History       HistorySummary
	lastEntry     Entry
	servedGroupID uint64
	// isHistoryUnconfirmed and isHistoryLost model the routers' reports.
	isHistoryUnconfirmed, isHistoryLost bool
	// recoveryRecords are those that other members have reported.
	recoveryRecords map[core.NodeName][]string
}

func (a *listApplication) Apply(entry Entry) error {
	a.Values, a.lastEntry = append(a.Values, string(entry.Data)), entry
	switch verb, name, _ := strings.Cut(string(entry.Data), " "); verb {
	case "add":
		a.Controls = append(a.Controls, core.Member{Name: core.NodeName(name)})
	case "found":
		a.History.GroupID, a.History.PredatesGroupIDs = uint64(name[0]), false
	case "legacy":
		a.History.PredatesGroupIDs = true
	case "command":
		a.History.ChangedAt = time.Unix(1_900_000_000, 0) // This follows every override.
	case "earlier-command":
		a.History.ChangeIndex = entry.Index
	case "serve":
		a.History.IsRecovering = false
	case "remove":
		a.Controls = slices.DeleteFunc(a.Controls, func(member core.Member) bool { return string(member.Name) == name })
	}
	return nil
}

func (a *listApplication) ApplyRecovery(Entry) error {
	a.Values, a.History.IsRecovering = append(a.Values, recoveryValue), true
	return nil
}

func (a *listApplication) RestoreSnapshot(snapshot Entry) error {
	*a = listApplication{}
	return json.Unmarshal(snapshot.Data, a)
}

func (a *listApplication) EncodeSnapshot() ([]byte, error)   { return json.Marshal(a) }
func (a *listApplication) ListControlMembers() []core.Member { return a.Controls }
func (a *listApplication) SetLeadership(Leadership)          {}
func (a *listApplication) AcceptsOverride(bool) bool         { return a.isHistoryLost }
func (a *listApplication) IsHistoryConfirmed() bool          { return !a.isHistoryUnconfirmed }
func (a *listApplication) IsFailoverUrgent() bool            { return slices.Contains(a.Values, "urgent") }
func (a *listApplication) Advance(Log)                       {}

func (a *listApplication) SummarizeHistory() HistorySummary { return a.History }
func (a *listApplication) SetVoters([]core.NodeName)        {}

func (a *listApplication) GetServedGroupID() uint64        { return a.servedGroupID }
func (a *listApplication) GetHighestReportedIndex() uint64 { return 0 }

func (a *listApplication) IsRevoked(requester Requester) bool {
	return slices.Contains(a.Values, "revoke "+string(requester.Name))
}

func (a *listApplication) RecordBinary(core.NodeName, core.Binary) {}

func (a *listApplication) EncodeRecoveryRecord() []byte { return []byte(strings.Join(a.Values, ",")) }

func (a *listApplication) MergeRecoveryRecord(control core.NodeName, record []byte) {
	if a.recoveryRecords == nil {
		a.recoveryRecords = map[core.NodeName][]string{}
	}
	a.recoveryRecords[control] = append(a.recoveryRecords[control], string(record))
}

func (a *listApplication) EncodeFailoverEntry() ([]byte, error) { return []byte("failover"), nil }

func encodeInitialState(t *testing.T, controls []core.Member) []byte {
	t.Helper()
	state, err := (&listApplication{Controls: controls}).EncodeSnapshot()
	require.NoError(t, err)
	return state
}
