package leader_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/gulmora/gulmora/internal/control/leader"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const joinedWorkerRegistration = `register_node {member {name: "joined" role: "worker" site: "s0" address: "host:3" slots: 1}}`

// registerSlots changes the slots of s0-w0, and lets the routers record that.
func (f *fleet) registerSlots(slotCount int) {
	f.execute(fmt.Sprintf(`register_node {member {name: "s0-w0" role: "worker" site: "s0" address: "host:1" slots: %d}}`, slotCount))
	f.runFor(time.Second)
}

// getRegisteredSlots returns the slots of s0-w0.
func (f *fleet) getRegisteredSlots() int {
	return int(controlapi.FindMember(f.GetState().GetDesiredState().GetRegistry(), "s0-w0").GetSlots())
}

func setPartitioned(sites []*site, isPartitioned bool) {
	for _, s := range sites {
		s.isPartitioned = isPartitioned
	}
}

// convertToVersion5 leaves in record the part of the registry that v0.5.0 stores.
func convertToVersion5(record *controlv1.EpochRecord) {
	whole := record.GetRegistry()
	record.Registry = &controlv1.Registry{LogIndex: whole.GetLogIndex(), Lineage: whole.GetLineage(), NameBindings: whole.GetNameBindings()}
	for _, member := range whole.GetMembers() {
		record.Registry.Members = append(record.Registry.Members, &controlv1.Member{
			Name: member.GetName(), Role: member.GetRole(), Site: member.GetSite(), Address: member.GetAddress(), Slots: member.GetSlots(),
			KeySha256: member.GetKeySha256(), Ephemeral: member.GetEphemeral(), MinSlots: member.GetMinSlots(), Drained: member.GetDrained(),
		})
	}
}

// convertToVersion4 is convertToVersion5 for v0.4.0, which stores no lineage and no origins.
func convertToVersion4(record *controlv1.EpochRecord) {
	convertToVersion5(record)
	record.Registry.Lineage = nil
	record.Registry.Members = slices.DeleteFunc(record.Registry.Members, func(member *controlv1.Member) bool { return member.GetRole() == "origin" })
}

func TestRestorePrefersTheLostHistoryToTheRegistryOfARevertedGroup(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, backupTime := range []string{"before the copy", "before the registration", "after the registration"} {
		for _, restoreCount := range []int{1, 2} {
			f := newFleet(t, true)
			backups := map[string][]byte{"before the copy": f.takeBackup()}
			f.registerSlots(200)
			disk := f.takeBackup()
			f.sites[0].isPartitioned = true
			f.execute(newRegistration("v4", "v4"))
			backups["before the registration"] = f.takeBackup()
			f.registerSlots(1024)
			backups["after the registration"] = f.takeBackup()
			f.sites[0].isPartitioned = false // This router accepts the copy, whose registry then has the highest index.
			f.replaceControlDisks(disk, joinedWorkerRegistration)
			f.runFor(time.Second)

			setPartitioned(f.sites[1:], true)
			for range restoreCount {
				f.recoverFrom(backups[backupTime], true)
				f.runFor(3 * time.Second)
			}
			setPartitioned(f.sites, false)
			f.runUntilRecovered()
			require.Equal(t, 1024, f.getRegisteredSlots(), "%d restores of a backup from %s", restoreCount, backupTime)
		}
	}
}

func TestRestoreUsesTheRegistryOfTheReplacedLogIfNoRouterHasAnother(t *testing.T) {
	f := newFleet(t, true)
	backup := f.takeBackup()
	f.registerSlots(1024)
	f.replaceControlDisks(f.takeBackup(), joinedWorkerRegistration)
	f.runFor(time.Second)
	f.recoverFrom(backup, true)
	f.runUntilRecovered()
	require.Equal(t, 1024, f.getRegisteredSlots())
}

func TestOlderRegistryDoesNotReplaceOneThatTheRecoveryHasRestored(t *testing.T) {
	for name, interruptRecovery := range map[string]func(*fleet){
		"election": (*fleet).electLeader,
		"override": func(f *fleet) { f.recoverFrom(f.takeBackup(), false) },
	} {
		f := newFleet(t, true)
		backup := f.takeBackup()
		f.registerSlots(200)
		f.sites[0].isPartitioned = true
		f.registerSlots(1024)
		f.recoverFrom(backup, true)
		f.runFor(3 * time.Second)
		require.Equal(t, 1024, f.getRegisteredSlots())

		setPartitioned(f.sites, true)
		interruptRecovery(f)
		f.sites[0].isPartitioned = false
		f.runFor(3 * time.Second)
		require.Equal(t, 1024, f.getRegisteredSlots(), name)
		setPartitioned(f.sites, false)
		f.runUntilRecovered()
		require.Equal(t, 1024, f.getRegisteredSlots(), name)
	}
}

func TestOnlyAnAcceptedRegistrationKeepsTheSurvivingSlots(t *testing.T) {
	const member = `name: "s0-w0" role: "worker" site: "s0" address: "host:1" slots: 100`
	for name, test := range map[string]struct {
		registration      string
		caller            leader.Registrant
		isRefused         bool
		expectedSlotCount int
	}{
		"accepted":       {registration: `member {` + member + `}`, expectedSlotCount: 100},
		"second process": {registration: `member {` + member + `}`, caller: leader.Registrant{HasOtherProcess: true}, isRefused: true, expectedSlotCount: 1024},
		"join":           {registration: `member {` + member + ` key_sha256: "00000000000000000000000000000000"} join: true`, isRefused: true, expectedSlotCount: 1024},
		"leave":          {registration: `member {` + member + `} leave: true`, expectedSlotCount: 1024},
	} {
		f := newFleet(t, true)
		backup := f.takeBackup()
		f.registerSlots(1024)
		f.restoreBackup(backup)
		request := &controlv1.ExecuteRequest{}
		require.NoError(t, prototext.Unmarshal([]byte(`command {idempotency_key: "registration" register_node {`+test.registration+`}}`), request))
		f.Register(request, test.caller, func(_ *controlv1.Member, err error) { require.Equal(t, test.isRefused, err != nil, name) })
		f.runUntilRecovered()
		require.Equal(t, test.expectedSlotCount, f.getRegisteredSlots(), name)
	}
}

func TestRestoreKeepsAnOriginThatWasAddedAgainAfterItsRemoval(t *testing.T) {
	const addition = `add_nodes {members {name: "origin" role: "origin" site: "s0" address: "host:2"}}`
	f := newFleet(t, true)
	f.execute(addition)
	f.execute(`remove_node {name: "origin"}`)
	backup := f.takeBackup()
	f.execute(addition)
	f.runFor(time.Second)
	f.restoreBackup(backup)
	f.runUntilRecovered()
	require.Equal(t, "origin", controlapi.FindMember(f.GetState().GetDesiredState().GetRegistry(), "origin").GetRole())
}

func TestRecoveryDoesNotWaitForAWorkerThatHasDepartedSinceTheBackup(t *testing.T) {
	const member = `name: "spot" role: "worker" site: "s0" address: "spot:1" slots: 1 key_sha256: "spot"`
	f := newFleet(t, true)
	f.execute(`register_node {join: true member {ephemeral: true ` + member + `}}`)
	backup := f.takeBackup()
	f.execute(`register_node {leave: true member {` + member + `}}`)
	f.runFor(2 * time.Second)
	record := f.sites[0].holder.GetEpochRecord()
	f.sites[0].restartRouter(record)
	f.restoreBackup(backup)
	for _, s := range f.sites {
		f.reportWorkerRecords(s, record)
	}
	f.runUntilRecovered()
	require.Equal(t, []string{"spot"}, f.GetState().ListDepartedWorkers())
}

func TestUpgradedRouterAddsTheOriginsToItsRecord(t *testing.T) {
	f := newFleet(t, true)
	f.execute(`add_nodes {members {name: "origin" role: "origin" site: "s0" address: "host:2"}}`)
	f.runFor(time.Second)
	s := f.sites[0]
	record := controlapi.CopyEpochRecord(s.holder.GetEpochRecord())
	convertToVersion4(record)
	s.restartRouter(record)
	f.runFor(time.Second)
	require.NotNil(t, controlapi.FindMember(s.holder.GetEpochRecord().GetRegistry(), "origin"))
}

func (f *fleet) findMember(name string) *controlv1.Member {
	return controlapi.FindMember(f.GetState().GetDesiredState().GetRegistry(), name)
}

// recoverInOrder lets firstSites report to a recovery before the other sites do, with an election in between if hasElection.
func (f *fleet) recoverInOrder(firstSites []*site, hasElection bool) {
	setPartitioned(f.sites, true)
	setPartitioned(firstSites, false)
	f.runFor(2 * time.Second)
	if hasElection {
		f.electLeader()
		setPartitioned(f.sites, false)
		setPartitioned(firstSites, true)
		f.runFor(2 * time.Second)
	}
	setPartitioned(f.sites, false)
	f.runUntilRecovered()
}

func TestRestorePrefersTheLostHistoryAlthoughTheRevertedDisksWereErased(t *testing.T) {
	for _, backupTime := range []string{"before the copy", "before the registration", "after the registration"} {
		// Each bit of variant selects one of two cases.
		for variant := range 8 {
			restartsAfterCopy, isRevertedFirst, hasElection := variant&1 != 0, variant&2 != 0, variant&4 != 0
			f := newFleet(t, true)
			f.stepInterval = 200 * time.Millisecond
			backups := map[string][]byte{"before the copy": f.takeBackup()}
			f.registerSlots(200)
			disk := f.takeBackup()
			if f.sites[0].isPartitioned = true; restartsAfterCopy {
				f.restartControl(10*time.Second, disk)
			}
			f.execute(newRegistration("v4", "v4"))
			backups["before the registration"] = f.takeBackup()
			f.registerSlots(1024)
			backups["after the registration"] = f.takeBackup()
			f.sites[0].isPartitioned = false // This router accepts the copy, whose registry then has the highest index.
			f.replaceControlDisks(disk, joinedWorkerRegistration)
			f.runFor(time.Second)

			f.restartControl(10*time.Second, f.foundingSnapshot)
			f.recoverFrom(backups[backupTime], true)
			firstSites := f.sites[1:]
			if isRevertedFirst {
				firstSites = f.sites[:1]
			}
			f.recoverInOrder(firstSites, hasElection)
			require.Equal(t, 1024, f.getRegisteredSlots(), "variant %03b with a backup from %s", variant, backupTime)
		}
	}
}

func TestStaleRouterRestoresNoNodeThatANewerRegistryLacks(t *testing.T) {
	for _, entry := range []string{`role: "origin" site: "s0"`, `role: "router" site: "other"`, `role: "worker" site: "s0" slots: 100`} {
		for _, hasElection := range []bool{false, true} {
			f := newFleet(t, true)
			f.stepInterval = 200 * time.Millisecond
			backup := f.takeBackup()
			f.execute(`add_nodes {members {name: "removed" address: "removed:1" ` + entry + `} members {name: "kept" role: "origin" site: "s0" address: "kept:1"}}`)
			f.runFor(time.Second)
			f.sites[0].isPartitioned = true
			f.execute(`remove_node {name: "removed"}`)
			f.runFor(time.Second)
			f.restoreBackup(backup)
			f.recoverInOrder(f.sites[:1], hasElection)
			require.Nil(t, f.findMember("removed"), entry)
			require.NotNil(t, f.findMember("kept"), entry)
		}
	}
}

func TestNewerRegistryDropsNoOriginThatItCannotKnow(t *testing.T) {
	const addition = `add_nodes {members {name: "origin" role: "origin" site: "s0" address: "host:2"}}`
	for _, isAddedAgain := range []bool{true, false} {
		f := newFleet(t, true)
		f.stepInterval = 200 * time.Millisecond
		backup := f.takeBackup()
		f.execute(addition)
		f.runFor(time.Second)
		f.sites[0].isPartitioned = true
		f.execute(`remove_node {name: "origin"}`)
		f.runFor(time.Second)
		f.restoreBackup(backup)
		setPartitioned(f.sites, true)
		f.sites[0].isPartitioned = false
		f.runFor(2 * time.Second)
		if isAddedAgain {
			f.execute(addition)
		} else {
			for _, s := range f.sites[1:] {
				convertToVersion4(s.holder.GetEpochRecord())
			}
		}
		setPartitioned(f.sites, false)
		f.runUntilRecovered()
		require.NotNil(t, f.findMember("origin"), "isAddedAgain: %t", isAddedAgain)
	}
}

func TestWorkerThatWasStoppedAtTheBackupReturnsWithItsNewKey(t *testing.T) {
	formatMember := func(name, key string) string {
		return fmt.Sprintf(`member {name: %q role: "worker" site: "s0" address: "%[1]s:1" slots: 1 ephemeral: true key_sha256: %q}`, name, name+key)
	}
	f := newFleet(t, true)
	f.stepInterval = 200 * time.Millisecond
	f.execute(`register_node {join: true ` + formatMember("spot", "removed") + `}`)
	f.execute(`remove_node {name: "spot"}`)
	for _, name := range []string{"spot", "other", "running"} {
		f.execute(`register_node {join: true ` + formatMember(name, "old") + `}`)
		f.execute(fmt.Sprintf(`drain_node {name: %q drained: true}`, name))
		f.execute(`register_node {leave: true ` + formatMember(name, "old") + `}`)
	}
	backup := f.takeBackup()
	f.execute(`register_node {` + formatMember("running", "old") + `}`)
	f.execute(`register_node {` + formatMember("spot", "old") + `}`)
	request := &controlv1.ExecuteRequest{}
	require.NoError(t, prototext.Unmarshal([]byte(`command {idempotency_key: "rotation" register_node {`+formatMember("spot", "old")+`}}`), request))
	f.Register(request, leader.Registrant{NewKeySha256: []byte("spotnew")}, func(_ *controlv1.Member, err error) { require.NoError(t, err) })
	f.runStep()
	f.execute(`register_node {leave: true ` + formatMember("spot", "new") + `}`)
	f.runFor(time.Second)
	f.restoreBackup(backup)
	f.runUntilRecovered()

	checkReturn := func(name, key string) error {
		register := &controlv1.RegisterNode{}
		require.NoError(t, prototext.Unmarshal([]byte(formatMember(name, key)), register))
		_, err := f.GetState().CheckRegistration(register)
		return err
	}
	require.NotNil(t, f.findMember("running"))
	require.ErrorContains(t, checkReturn("spot", "removed"), "was removed")
	require.NoError(t, checkReturn("other", "old"))
	f.execute(`remove_node {name: "other"}`)
	require.ErrorContains(t, checkReturn("other", "old"), "was removed")
	require.ErrorContains(t, checkReturn("other", "new"), "was removed")
	f.execute(`register_node {` + formatMember("spot", "new") + `}`)
	require.True(t, f.findMember("spot").GetEphemeral())
	require.True(t, f.findMember("spot").GetDrained())
}

func TestSiteThatWasRemovedAfterARestoreAdmitsNoControlNodeOfTheLostLog(t *testing.T) {
	const member = `{name: "later" role: "control" site: "s3" address: "later:1"}`
	for _, hasLineage := range []bool{true, false} {
		f := newFleet(t, true)
		f.stepInterval = 200 * time.Millisecond
		backup := f.takeBackup()
		f.execute(`add_nodes {members ` + member + `}`)
		f.restoreBackup(backup)
		f.runUntilRecovered()
		if !hasLineage {
			f.GetState().GetDesiredState().Lineage = nil // A recovery below cluster version 4 leaves none.
		}
		f.execute(`drain_site {name: "s3" drained: true}`)
		f.execute(`remove_site {name: "s3"}`)
		register := &controlv1.RegisterNode{}
		require.NoError(t, prototext.Unmarshal([]byte(`member `+member), register))
		_, err := f.GetState().CheckRegistration(register)
		require.ErrorContains(t, err, "was removed", "hasLineage: %t", hasLineage)
	}
}

func TestRestoredWorkerHasTheDrainOfTheNewestRegistryOrOfTheOperator(t *testing.T) {
	formatDrain := func(isDrained bool) string { return fmt.Sprintf(`drain_node {name: "joined" drained: %t}`, isDrained) }
	for _, isDrainedLast := range []bool{true, false} {
		for _, hasCommandInRecovery := range []bool{true, false} {
			f := newFleet(t, true)
			f.stepInterval = 200 * time.Millisecond
			backup := f.takeBackup()
			f.execute(joinedWorkerRegistration)
			f.execute(formatDrain(!isDrainedLast))
			f.runFor(time.Second)
			f.sites[0].isPartitioned = true
			f.execute(formatDrain(isDrainedLast))
			f.runFor(time.Second)
			f.restoreBackup(backup)
			setPartitioned(f.sites, true)
			f.sites[0].isPartitioned = false
			f.runFor(2 * time.Second)
			if hasCommandInRecovery {
				f.execute(formatDrain(!isDrainedLast))
			}
			setPartitioned(f.sites, false)
			f.runUntilRecovered()
			require.Equal(t, isDrainedLast != hasCommandInRecovery, f.findMember("joined").GetDrained(), "isDrainedLast: %t, hasCommandInRecovery: %t", isDrainedLast, hasCommandInRecovery)
		}
	}
}

func TestJoinAfterARestoreDoesNotInheritTheDrainOfAStoppedWorker(t *testing.T) {
	const member = `name: "spot" role: "worker" site: "s0" address: "spot:1" slots: 1 ephemeral: true key_sha256: `
	f := newFleet(t, true)
	f.stepInterval = 200 * time.Millisecond
	f.execute(`register_node {join: true member {` + member + `"stopped"}}`)
	f.execute(`drain_node {name: "spot" drained: true}`)
	f.execute(`register_node {leave: true member {` + member + `"stopped"}}`)
	backup := f.takeBackup()
	f.registerSlots(200)
	f.restoreBackup(backup)
	f.runUntilRecovered()
	f.execute(`register_node {join: true member {` + member + `"other"}}`)
	require.False(t, f.findMember("spot").GetDrained())
}

func TestRouterOfAnEarlierReleaseDoesNotHideTheOriginsOfTheSameRegistry(t *testing.T) {
	f := newFleet(t, true)
	f.stepInterval = 200 * time.Millisecond
	backup := f.takeBackup()
	f.execute(joinedWorkerRegistration)
	f.execute(`add_nodes {members {name: "origin" role: "origin" site: "s0" address: "host:2"}}`)
	f.runFor(time.Second)
	f.restoreBackup(backup)
	convertToVersion4(f.sites[0].holder.GetEpochRecord())
	f.recoverInOrder(f.sites[:1], false)
	require.NotNil(t, f.findMember("origin"))
}

func TestRestoredNodeHasTheRoleOfTheNewestRegistry(t *testing.T) {
	f := newFleet(t, true)
	f.stepInterval = 200 * time.Millisecond
	backup := f.takeBackup()
	f.execute(joinedWorkerRegistration)
	f.runFor(time.Second)
	f.sites[0].isPartitioned = true
	f.execute(`remove_node {name: "joined"}`)
	f.execute(`add_nodes {members {name: "joined" role: "origin" site: "s0" address: "host:3"}}`)
	f.runFor(time.Second)
	f.restoreBackup(backup)
	f.recoverInOrder(f.sites[:1], false)
	require.Equal(t, "origin", f.findMember("joined").GetRole())
}
