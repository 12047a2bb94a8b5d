package leader_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/gulmora/gulmora/internal/control/leader"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core/expectedfailure"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// ephemeralFleet is a fleet whose first site also has ephemeral workers.
type ephemeralFleet struct {
	*fleet
	runningWorkers map[string]bool
}

// newFleetDuringUpdate returns a fleet in which the worker "dead" has died, and the worker "stopped" has then stopped cleanly.
func newFleetDuringUpdate(t *testing.T) ephemeralFleet {
	f := ephemeralFleet{newFleet(t, true), map[string]bool{"dead": true, "stopped": true}}
	f.sites[0].editReports(func(report *controlv1.SiteReport) {
		for name := range f.runningWorkers {
			report.Workers = append(report.Workers, &controlv1.WorkerReport{Name: name, Versions: report.GetWorkers()[0].GetVersions()})
		}
	})
	f.registerEphemeralWorker("join", "dead")
	f.registerEphemeralWorker("join", "stopped")
	f.checkAbsencesFor(5 * time.Second)
	delete(f.runningWorkers, "dead")
	f.checkAbsencesFor(5 * time.Second)
	f.registerEphemeralWorker("leave", "stopped")
	delete(f.runningWorkers, "stopped")
	f.checkAbsencesFor(5 * time.Second)
	return f
}

// registerEphemeralWorker takes the name of a flag of RegisterNode.
func (f ephemeralFleet) registerEphemeralWorker(flag, name string) {
	request := &controlv1.ExecuteRequest{}
	require.NoError(f.t, prototext.Unmarshal(fmt.Appendf(nil, `command {idempotency_key: "%s-%s" register_node {%[1]s: true
		member {name: %[2]q role: "worker" site: "s0" address: "%[2]s:1" slots: 1 ephemeral: true key_sha256: %[2]q}}}`, flag, name), request))
	f.Register(request, leader.Registrant{}, func(_ *controlv1.Member, err error) { require.NoError(f.t, err) })
	f.runFor(time.Second)
}

func (f ephemeralFleet) checkAbsencesFor(duration time.Duration) {
	for range duration / time.Second {
		f.runFor(time.Second)
		f.ListAbsentWorkers()
	}
}

func (f ephemeralFleet) startEphemeralWorker(name string) {
	f.registerEphemeralWorker("join", name)
	f.runningWorkers[name] = true
	f.checkAbsencesFor(5 * time.Second)
	require.False(f.t, f.findMember(name).GetJoining())
}

func (f ephemeralFleet) findMember(name string) *controlv1.Member {
	return controlapi.FindMember(f.GetState().GetDesiredState().GetRegistry(), name)
}

func TestSuccessorKeepsADeadWorkerInTheGateAfterAGapInTheReports(t *testing.T) {
	f := newFleetDuringUpdate(t)
	f.sites[0].isPartitioned = true
	f.checkAbsencesFor(20 * time.Second)
	f.sites[0].isPartitioned = false
	f.checkAbsencesFor(5 * time.Second)
	f.startEphemeralWorker("successor")
	require.False(t, f.findMember("dead").GetLeaving())
	f.startEphemeralWorker("replacement")
	require.True(t, f.findMember("dead").GetLeaving())
}

func TestSuccessorKeepsADeadWorkerInTheGateIfItsJoinCommitsSlowly(t *testing.T) {
	f := newFleetDuringUpdate(t)
	f.registerEphemeralWorker("join", "successor")
	f.runningWorkers["successor"], f.hasQuorum = true, false
	f.checkAbsencesFor(4 * time.Second)
	f.hasQuorum = true
	f.checkAbsencesFor(5 * time.Second)
	require.False(t, f.findMember("successor").GetJoining())
	require.False(t, f.findMember("dead").GetLeaving())
}

func TestSuccessorKeepsADeadWorkerInTheGateAfterAChangeOfLeader(t *testing.T) {
	f := newFleetDuringUpdate(t)
	f.electLeader()
	f.checkAbsencesFor(5 * time.Second)
	f.startEphemeralWorker("successor")
	expectedfailure.Run(t, "B903", func(t require.TestingT) { require.False(t, f.findMember("dead").GetLeaving()) })
}
