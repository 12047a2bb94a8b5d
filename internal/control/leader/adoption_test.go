package leader_test

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lease/epochfile"
)

func (f *fleet) getRegistry() *controlv1.Registry {
	return f.GetState().GetDesiredState().GetRegistry()
}

// restartRoutersFromFiles passes each router's record through its file.
func (f *fleet) restartRoutersFromFiles() {
	for _, s := range f.sites {
		directory, logger := f.t.TempDir(), slog.New(slog.DiscardHandler)
		file, err := epochfile.Open(directory, logger)
		require.NoError(f.t, err)
		require.NoError(f.t, file.Save(s.holder.GetEpochRecord()))
		file, err = epochfile.Open(directory, logger)
		require.NoError(f.t, err)
		s.restartRouter(file.GetRecord())
	}
}

// fillUnsetFields gives each empty field of message a value, except those called omittedNames.
func fillUnsetFields(message protoreflect.Message, omittedNames ...protoreflect.Name) {
	fill := func(field protoreflect.FieldDescriptor, value protoreflect.Value) protoreflect.Value {
		if field.Message() != nil {
			fillUnsetFields(value.Message())
			return value
		}
		for _, candidate := range []any{true, "s0", []byte("value"), int32(1), int64(1), uint32(1), uint64(1), 1.0, protoreflect.EnumNumber(1)} {
			if fmt.Sprintf("%T", candidate) == fmt.Sprintf("%T", value.Interface()) {
				return protoreflect.ValueOf(candidate)
			}
		}
		panic(fmt.Sprintf("field %s has the unsupported kind %v", field.FullName(), field.Kind()))
	}
	for index := range message.Descriptor().Fields().Len() {
		switch field := message.Descriptor().Fields().Get(index); {
		case message.Has(field) || slices.Contains(omittedNames, field.Name()):
		case field.IsMap():
			entries := message.Mutable(field).Map()
			entries.Set(fill(field.MapKey(), field.MapKey().Default()).MapKey(), fill(field.MapValue(), entries.NewValue()))
		case field.IsList():
			elements := message.Mutable(field).List()
			elements.Append(fill(field, elements.NewElement()))
		default:
			message.Set(field, fill(field, message.NewField(field)))
		}
	}
}

func TestEveryFieldOfTheRegistrySurvivesARestore(t *testing.T) {
	f := newFleet(t, true)
	backup := f.takeBackup()
	f.execute(joinedWorkerRegistration)
	lost := f.getSnapshot()
	expected := lost.GetDesiredState().GetRegistry()
	expected.LogIndex, lost.DesiredState.LogIndex = f.position.Index+1, f.position.Index+1
	f.position.Index++
	fillUnsetFields(controlapi.FindMember(expected, "joined").ProtoReflect(), "region")
	fillUnsetFields(expected.ProtoReflect(), "access", "name_bindings", "lineage", "is_whole")
	controlapi.FindMember(expected, "s1-router").Region = "eu"
	encoded, err := proto.Marshal(lost)
	require.NoError(t, err)
	f.restartControl(10*time.Second, encoded)
	for _, s := range f.sites {
		s.holder.HandleDesiredState(f.NewWatchResponse(s.name, 0).GetDesiredState())
	}

	f.restartRoutersFromFiles()
	f.restoreBackup(backup)
	f.RecordWatch("joined", &controlv1.WatchRequest{EpochRecord: &controlv1.EpochRecord{}})
	for _, s := range f.sites {
		f.reportWorkerRecords(s, &controlv1.EpochRecord{})
	}
	f.runUntilRecovered()
	expected.LogIndex = f.getRegistry().GetLogIndex()
	require.Equal(t, prototext.Format(expected), prototext.Format(f.getRegistry()))
}

func TestKeyKeepsItsRegionThroughARestore(t *testing.T) {
	f := newFleet(t, true)
	backup := f.takeBackup()
	f.execute(`register_node {member {name: "s1-router" role: "router" site: "s1" address: "host:1" region: "eu"}}`)
	f.execute(fmt.Sprintf(`import_keys {keys {name: "web" sha256: "%032s" region: "eu"}}`, "web"))
	f.runFor(time.Second)
	stored := f.GetState().GetAccess()
	f.restoreBackup(backup)
	f.Renew(&controlv1.RenewRequest{
		Renewal: &controlv1.Renewal{Router: "s0-router", Incarnation: 1, SeenIndex: f.position.Index, EpochRecord: &controlv1.EpochRecord{}, ClusterVersion: core.LatestClusterVersion},
		Access:  stored,
	}, func(*controlv1.RenewResponse, error) {})
	f.runUntilRecovered()
	require.Equal(t, []string{"eu"}, f.GetState().ListKeyRegions())
	require.Equal(t, "eu", f.findMember("s1-router").GetRegion())
}

// drawRegistryCommand returns a command on one of a few names, which the state may reject.
func drawRegistryCommand(random *rand.Rand) string {
	name, other, version := fmt.Sprint("node", random.IntN(4)), fmt.Sprint("node", random.IntN(4)), fmt.Sprint("version", random.IntN(3))
	site, isDrained := fmt.Sprint("s", 3+random.IntN(2)), random.IntN(2) == 0
	member := fmt.Sprintf(`name: %q role: "worker" site: %q address: "%[1]s:1" slots: %[3]d`, name, site, 1+random.IntN(3))
	commands := []string{
		`add_nodes {members {` + member + `}}`, `register_node {member {` + member + `}}`,
		fmt.Sprintf(`remove_nodes {names: [%q, %q]}`, name, other), fmt.Sprintf(`remove_node {name: %q}`, name),
		fmt.Sprintf(`drain_nodes {names: [%q, %q] drained: %t}`, name, other, isDrained), fmt.Sprintf(`drain_site {name: "s4" drained: %t}`, isDrained),
		newRegistration(version, version), fmt.Sprintf(`remove_version {name: %q}`, version),
	}
	return commands[random.IntN(len(commands))]
}

// describeRegistry omits what a leader decides, and the log indexes.
func describeRegistry(registry *controlv1.Registry) string {
	described := proto.CloneOf(registry)
	described.LogIndex, described.Access = 0, nil
	for _, member := range described.GetMembers() {
		member.Joining = false
	}
	return prototext.Format(described)
}

func TestRestoreGivesTheRegistryOfTheLostLogInEveryOrderOfReports(t *testing.T) {
	for seed := range uint64(40) {
		f, random := newFleet(t, true), rand.New(rand.NewPCG(seed, 0))
		f.stepInterval = 200 * time.Millisecond
		var backups [][]byte
		for _, s := range f.sites {
			backups = append(backups, f.takeBackup())
			setPartitioned([]*site{s}, s != f.sites[siteCount-1]) // Each router stops at another registry.
			for range 8 {
				_ = f.executeForResult(drawRegistryCommand(random))
			}
		}
		f.runStep()
		expected := describeRegistry(f.getRegistry())

		f.recoverFrom(backups[random.IntN(len(backups))], true)
		for _, index := range random.Perm(siteCount) {
			setPartitioned(f.sites, true)
			f.sites[index].isPartitioned = false
			f.runFor(2 * time.Second)
			if random.IntN(2) == 0 {
				f.electLeader()
			}
		}
		setPartitioned(f.sites, false)
		f.runFor(2 * time.Second)
		for _, worker := range controlapi.ListMembers(f.getRegistry(), core.RoleWorker) {
			if !slices.Contains(f.getSnapshot().GetRecovery().GetUnlistedNodes(), string(worker.Name)) {
				f.RecordWatch(worker.Name, &controlv1.WatchRequest{EpochRecord: &controlv1.EpochRecord{}})
			} else {
				f.execute(fmt.Sprintf(`drain_node {name: %q drained: true}`, worker.Name))
			}
		}
		f.runUntilRecovered()
		require.Equal(t, expected, describeRegistry(f.getRegistry()), "seed %d", seed)
	}
}

func TestOverrideKeepsTheChangesOfTheLostHistoryAndOfTheRevertedGroup(t *testing.T) {
	f := newFleet(t, true)
	disk, diskIndex := f.takeBackup(), f.position.Index
	f.runFor(30 * time.Second) // The reverted group's commands get lower log indexes than the lost ones.
	f.execute(newRegistration("lost", "lost"))
	f.execute(`drain_node {name: "s1-w0" drained: true}`)
	f.registerSlots(1024)
	lostIndex := f.position.Index

	setPartitioned(f.sites, true)
	f.position.Index = diskIndex
	f.restartControl(10*time.Second, disk)
	for _, command := range []string{
		newRegistration("reverted", "reverted"), `remove_version {name: "v3"}`, `drain_node {name: "s0-w0" drained: true}`, `remove_nodes {names: ["s2-w0", "s2-w1"]}`,
	} {
		f.execute(command)
	}
	require.Less(t, f.position.Index, lostIndex)
	f.recoverFrom(f.takeBackup(), false)
	setPartitioned(f.sites, false)
	f.runUntilRecovered()

	var versions []string
	for _, version := range f.getRegistry().GetVersions() {
		versions = append(versions, version.GetName())
	}
	require.Equal(t, []string{"v1", "v2", "lost", "reverted"}, versions)
	require.Equal(t, 1024, f.getRegisteredSlots())
	require.True(t, f.findMember("s0-w0").GetDrained())
	require.True(t, f.findMember("s1-w0").GetDrained())
	require.Len(t, f.GetState().FindSite("s2").Workers, workersPerSite-2)
}

func TestReplayAppliesTheRestOfACommandWhoseOtherNodesLeftInTheLostLog(t *testing.T) {
	f := newFleet(t, true)
	f.execute(`drain_site {name: "s3" drained: true}`)
	backup := f.takeBackup()
	f.execute(`drain_site {name: "s3"}`)
	f.execute(`add_nodes {members {name: "stale1" role: "worker" site: "s0" address: "lost:3" slots: 1} members {name: "stale2" role: "worker" site: "s0" address: "lost:4" slots: 1}}`)
	f.runStep()
	f.sites[0].isPartitioned = true
	f.execute(`remove_nodes {names: ["stale1", "stale2"]}`)
	f.execute(`add_nodes {members {name: "first" role: "origin" site: "s0" address: "lost:1"}}`)
	f.execute(`register_node {join: true member {name: "joined" role: "worker" site: "s0" address: "lost:2" slots: 9 key_sha256: "lost"}}`)
	f.runFor(time.Second)
	setPartitioned(f.sites, true)
	f.restoreBackup(backup)
	f.execute(`remove_site {name: "s3"}`)
	f.sites[0].isPartitioned = false
	f.runFor(2 * time.Second)
	f.execute(`remove_nodes {names: ["stale1", "s0-w2"]}`)
	f.execute(`drain_nodes {names: ["stale2", "s0-w3"] drained: true}`)
	f.execute(`add_nodes {members {name: "first" role: "origin" site: "s0" address: "new:1"} members {name: "second" role: "origin" site: "s0" address: "new:2"}}`)
	f.execute(`register_node {join: true member {name: "joined" role: "worker" site: "s0" address: "new:3" slots: 1 key_sha256: "new"}}`)
	generation := controlapi.GetNodeGeneration(f.GetState().GetAccess(), "s0-w2")
	setPartitioned(f.sites[:3], false)
	f.runFor(2 * time.Second)
	f.RecordWatch("joined", &controlv1.WatchRequest{EpochRecord: &controlv1.EpochRecord{}})
	f.runUntilRecovered()

	require.Len(t, f.GetState().ListSites(), 3)
	require.Equal(t, []string{"joined", "s0-w0", "s0-w1", "s0-w3", "s0-w4"}, f.GetState().FindSite("s0").Workers)
	require.True(t, f.findMember("s0-w3").GetDrained())
	require.NotNil(t, f.findMember("second"))
	require.Equal(t, "new:3", f.findMember("joined").GetAddress())
	require.Equal(t, generation, controlapi.GetNodeGeneration(f.GetState().GetAccess(), "s0-w2"), "a replay revokes nothing again")
}

func TestRestoreWaitsForARouterThatTheRecordedRegistryLacks(t *testing.T) {
	f := newFleet(t, true)
	f.execute(`add_nodes {members {name: "returned" role: "router" site: "s0" address: "host:2"}}`)
	backup := f.takeBackup()
	f.execute(`remove_node {name: "returned"}`)
	f.runFor(time.Second)
	f.restoreBackup(backup) // The lost log may have added it again.
	f.runFor(30 * time.Second)
	require.Contains(t, f.getStatus().GetRecovery(), "routers returned:")
	f.execute(`drain_node {name: "returned" drained: true}`)
	f.runUntilRecovered()
	require.Nil(t, f.findMember("returned"))
}

func TestRestoreFromTheRecordsOfVersion5KeepsWhatTheyLack(t *testing.T) {
	f := newFleet(t, true)
	f.execute(`register_node {member {name: "s1-router" role: "router" site: "s1" address: "host:1" region: "eu"}}`)
	f.execute(`drain_site {name: "s3" drained: true}`)
	backup := f.takeBackup()
	f.execute(joinedWorkerRegistration)
	f.registerSlots(1024)
	for _, s := range f.sites {
		convertToVersion5(s.holder.GetEpochRecord())
	}
	f.restoreBackup(backup)
	f.runUntilRecovered()
	require.Equal(t, 1024, f.getRegisteredSlots())
	require.NotNil(t, f.findMember("joined"))
	require.Equal(t, "eu", f.findMember("s1-router").GetRegion())
	require.Len(t, f.getRegistry().GetVersions(), 3)
	require.Equal(t, []string{"s3"}, f.getRegistry().GetDrainedSites())
}

func TestGroupOfVersion5AdoptsTheRegistryAfterItsUpgradeAndKeepsItsOwnCommands(t *testing.T) {
	f := newFleet(t, true)
	f.execute(`add_nodes {members {name: "other" role: "control" site: "s1" address: "host:2"}}`)
	snapshot := f.getSnapshot()
	snapshot.StateMachineVersion, snapshot.ReplayLog = core.ClusterVersion5, nil
	backup, err := proto.Marshal(snapshot)
	require.NoError(t, err)
	f.execute(newRegistration("v4", "v4"))
	f.registerSlots(1024)

	otherVersion := core.ClusterVersion5
	f.beforeStep = func() { f.RecordBinary("other", core.Binary{ClusterVersion: otherVersion}) }
	setPartitioned(f.sites, true)
	f.restoreBackup(backup)
	f.execute(`remove_node {name: "s1-w0"}`)
	f.execute(`register_node {member {name: "s1-w1" role: "worker" site: "s1" address: "moved:1" slots: 100}}`)
	f.execute(`drain_site {name: "s3" drained: true}`)
	f.execute(`remove_site {name: "s3"}`)
	setPartitioned(f.sites[:3], false)
	f.runFor(30 * time.Second)
	require.Contains(t, f.getStatus().GetRecovery(), "cluster version 6")
	require.ErrorContains(t, f.CheckHistory(nil), "cluster version 6")

	otherVersion = core.ClusterVersion6
	f.MergeRecoveryRecord("other", nil)
	f.runUntilRecovered()
	require.Equal(t, 1024, f.getRegisteredSlots())
	require.Len(t, f.getRegistry().GetVersions(), 4)
	require.Nil(t, f.findMember("s1-w0"))
	require.Equal(t, "moved:1", f.findMember("s1-w1").GetAddress())
	require.Len(t, f.GetState().ListSites(), 3)
}

func TestOverrideKeepsTheChangesThatTheReplayLogHasDropped(t *testing.T) {
	for _, hasLowerIndexes := range []bool{false, true} {
		f := newFleet(t, true)
		disk, diskIndex := f.takeBackup(), f.position.Index
		if hasLowerIndexes {
			f.position.Index += 10000
		}
		f.registerSlots(1024)
		setPartitioned(f.sites, true)
		f.position.Index = min(f.position.Index, diskIndex+1000)
		f.replaceControlDisks(disk, newRegistration("v4", "v4"), `drain_node {name: "s1-w0" drained: true}`, `remove_node {name: "s1-w1"}`)
		for index := range 300 {
			f.execute(fmt.Sprintf(`register_node {member {name: "s2-w0" role: "worker" site: "s2" address: "%0900d:1" slots: 100}}`, index))
		}
		require.Less(t, proto.Size(f.getSnapshot().GetReplayLog()), 260<<10)
		require.NotContains(t, f.getSnapshot().GetReplayLog().String(), "s1-w1")

		f.position.Index += 10000
		f.recoverFrom(f.takeBackup(), false)
		setPartitioned(f.sites, false)
		f.runUntilRecovered()
		require.Equal(t, 1024, f.getRegisteredSlots())
		require.Len(t, f.getRegistry().GetVersions(), 4)
		require.True(t, f.findMember("s1-w0").GetDrained())
		require.Nil(t, f.findMember("s1-w1"))
	}
}

// restoreBeforeUpgrade restores a backup of cluster version 5 while one control node still has that version. It runs
// lostCommands in the lost log, and laterCommands before the upgrade, and ends the recovery.
func (f *fleet) restoreBeforeUpgrade(lostCommands, laterCommands []string) {
	f.execute(`add_nodes {members {name: "other" role: "control" site: "s1" address: "host:2"}}`)
	snapshot := f.getSnapshot()
	snapshot.StateMachineVersion, snapshot.ReplayLog = core.ClusterVersion5, nil
	backup, err := proto.Marshal(snapshot)
	require.NoError(f.t, err)
	for _, command := range lostCommands {
		f.execute(command)
	}
	f.runStep()

	otherVersion := core.ClusterVersion5
	f.beforeStep = func() { f.RecordBinary("other", core.Binary{ClusterVersion: otherVersion}) }
	setPartitioned(f.sites, true)
	f.restoreBackup(backup)
	for _, command := range laterCommands {
		f.execute(command)
	}
	otherVersion = core.ClusterVersion6
	setPartitioned(f.sites, false)
	f.MergeRecoveryRecord("other", nil)
	f.runUntilRecovered()
}

func TestCommandBeforeTheUpgradeUndoesNoOtherChangeInItsSite(t *testing.T) {
	f := newFleet(t, true)
	newJoin := func(name, key string) string {
		return fmt.Sprintf(`register_node {join: true member {name: %q role: "worker" site: "s1" address: "%[1]s:1" slots: 100 key_sha256: "%032[2]s"}}`, name, key)
	}
	f.execute(newJoin("replaced", "old"))
	f.execute(newJoin("returned", "old"))
	f.execute(`remove_node {name: "returned"}`)
	f.execute(`drain_node {name: "s1-w4" drained: true}`)
	f.restoreBeforeUpgrade([]string{
		`remove_node {name: "replaced"}`, newJoin("replaced", "new"), newJoin("returned", "new"),
		`register_node {member {name: "s1-w0" role: "worker" site: "s1" address: "lost:1" slots: 7}}`,
		`drain_nodes {names: ["s1-w1", "s1-w2"] drained: true}`, `drain_site {name: "s1" drained: true}`,
	}, []string{
		`drain_nodes {names: ["s1-w0", "replaced"] drained: true}`, `drain_node {name: "s1-w4"}`, `remove_node {name: "s1-w3"}`,
		`register_node {member {name: "s1-w2" role: "worker" site: "s1" address: "later:1" slots: 100}}`,
	})

	require.Equal(t, fmt.Sprintf("%032s", "new"), string(f.findMember("replaced").GetKeySha256()))
	require.NotNil(t, f.findMember("returned"))
	require.Equal(t, "lost:1", f.findMember("s1-w0").GetAddress())
	require.Equal(t, "later:1", f.findMember("s1-w2").GetAddress())
	require.Nil(t, f.findMember("s1-w3"))
	require.Equal(t, []string{"s1"}, f.getRegistry().GetDrainedSites())
	for name, isDrained := range map[string]bool{"replaced": true, "returned": false, "s1-w0": true, "s1-w1": true, "s1-w2": true, "s1-w4": false} {
		require.Equal(t, isDrained, f.findMember(name).GetDrained(), name)
	}
}

func TestRemovalBeforeTheUpgradeSurvivesTheTruncationOfItsAuditRecord(t *testing.T) {
	f := newFleet(t, true)
	var members, names string
	for index := range 40 {
		members += fmt.Sprintf(`members {name: "w%040d" role: "worker" site: "s1" address: "host:1" slots: 1} `, index)
		names += fmt.Sprintf(`names: "w%040d" `, index)
	}
	f.execute(`add_nodes {` + members + `}`)
	f.restoreBeforeUpgrade([]string{newRegistration("v4", "v4")}, []string{`remove_nodes {` + names + `}`})
	require.Len(t, f.getRegistry().GetVersions(), 4)
	require.Len(t, f.GetState().FindSite("s1").Workers, workersPerSite)
}
