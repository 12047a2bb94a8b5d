package main

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"strings"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/control/state/goldenlog"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

var (
	routerNames  = []string{"a-router", "b-router"}
	workerNames  = []string{"a-worker", "b-worker", "a-spot", "b-spot"}
	versionNames = []string{"v1", "v2", "v3", "v4"}
)

// generator returns entries in protobuf text format that a leader of release can log in the current
// state. Most advance a rollout or a recovery. Commands are random, because a leader logs any that is forwarded.
type generator struct {
	*state.State
	release  goldenlog.Release
	random   *rand.Rand
	index    uint64
	leaderID uint64
	// routerVersion is the cluster version of most renewals.
	routerVersion uint32
	backups       [][]byte
	// record is what a node that missed no entry has on its disk.
	record *controlv1.EpochRecord
}

func newGenerator(release goldenlog.Release, seed uint64) *generator {
	return &generator{release: release, random: rand.New(rand.NewPCG(seed, 0)), index: 1, routerVersion: release.ClusterVersion}
}

func pick[Value any](g *generator, values ...Value) Value { return values[g.random.IntN(len(values))] }

func (g *generator) isChosen(percent int) bool { return g.random.IntN(100) < percent }

// pickFields returns each of fields with a probability of percent.
func (g *generator) pickFields(percent int, fields ...string) (text string) {
	for _, field := range fields {
		if g.isChosen(percent) {
			text += " " + field
		}
	}
	return text
}

func formatBytes(data []byte) string {
	return `"` + strings.ReplaceAll(fmt.Sprintf(" % x", data), " ", `\x`)[:4*len(data)] + `"`
}

func formatDigest(content string) string { return formatBytes(new(sha256.Sum256([]byte(content)))[:]) }

func (g *generator) encodeFoundingSnapshot() ([]byte, error) {
	version := g.release.ClusterVersion
	if version > core.ClusterVersion2 {
		version = max(pick(g, version, version, version, version-1, core.ClusterVersion2), core.ClusterVersion2)
	}
	text := fmt.Sprintf(`state_machine_version: %d desired_state {log_index: 1 registry {log_index: 1
		members {name: "a-control" role: "control" site: "a" address: "host:1"}
		members {name: "a-router" role: "router" site: "a" address: "a:1"}
		members {name: "a-worker" role: "worker" site: "a" address: "a:2" slots: 100}
		members {name: "b-router" role: "router" site: "b" address: "b:1"}
		members {name: "b-worker" role: "worker" site: "b" address: "b:2" slots: 100}
		versions {name: "v1" digest: %s} versions {name: "v2" digest: %s} versions {name: "v3" digest: %s}}}`,
		version, formatDigest("v1"), formatDigest("v2"), formatDigest("v3"))
	snapshot := &controlv1.Snapshot{}
	if err := prototext.Unmarshal([]byte(text), snapshot); err != nil {
		return nil, err
	}
	return proto.Marshal(snapshot)
}

func (g *generator) recordServingState() {
	if !g.IsRecovering() && g.isChosen(80) {
		g.record = controlapi.AdvanceEpochRecord(g.record, g.NewDesiredState("a", 0), "a-worker")
	}
}

func (g *generator) newEntry() (*controlv1.Entry, error) {
	var text string
	switch choice := g.random.IntN(100); {
	case choice < 2:
		text = g.formatCommand(g.formatBoundaryOperation())
	case g.GetClusterVersion() >= core.ClusterVersion5 && (choice < 5 || choice < 15 && g.IsRecovering()):
		text = g.formatCommand(g.formatVersion5Operation())
	case choice < 22:
		text = g.formatCommand(g.formatRegistryOperation())
	case choice < 40:
		text = g.formatCommand(g.formatRolloutOperation())
	case choice < 50:
		text = g.formatUnrelatedDecision()
	default:
		text = g.formatNextDecision()
	}
	entry := &controlv1.Entry{}
	if err := prototext.Unmarshal(fmt.Appendf(nil, `action {actor: "alice" time {seconds: %d}} %s`, g.index%recoveryIndexGap, text), entry); err != nil {
		return nil, fmt.Errorf("parse %s: %w", text, err)
	}
	if raise := entry.GetRaiseClusterVersion(); raise != nil {
		withState, err := g.NewRaise(raise.GetVersion())
		if err != nil {
			return nil, err
		}
		raise.LeaderState = withState.GetLeaderState()
	}
	entry.StateMachineVersion = min(max(g.GetClusterVersion(), entry.GetRaiseClusterVersion().GetVersion()), g.release.ClusterVersion)
	if g.leaderID == 0 || g.isChosen(3) {
		g.leaderID++
	}
	// An entry without an ID can follow the raise to cluster version 4, if it was proposed before the raise applied.
	if g.release.ClusterVersion >= core.ClusterVersion4 && (g.GetClusterVersion() < core.ClusterVersion4 || g.isChosen(97)) {
		entry.LeaderId = g.leaderID
	}
	return entry, nil
}

// formatNextDecision returns the entry that the rollout or the recovery waits for.
func (g *generator) formatNextDecision() string {
	desired := g.GetDesiredState()
	switch {
	case g.IsRecovering() && len(g.ListUnreportedRouters()) == 0:
		return g.formatFinishRecovery()
	case g.IsRecovering():
	case controlapi.IsWavePending(desired) && g.isChosen(80):
		attempt, _ := g.GetNextReleaseAttempt()
		if g.release.ClusterVersion < core.ClusterVersion2 {
			attempt = 0
		}
		wave := fmt.Sprintf("epoch: %d wave_index: %d", desired.GetEpoch(), desired.GetWaveIndex())
		return pick(g, "activate {"+wave+"}", "activate {early: true "+wave+"}",
			fmt.Sprintf("begin_early_activation {attempt: %d %s}", attempt, wave), fmt.Sprintf("cancel_early_activation {epoch: %d}", desired.GetEpoch()))
	case g.IsBakePending() && g.isChosen(30):
		return fmt.Sprintf(`end_bake {rollout_id: %d reason: "errors" passed: %v inconclusive: %v}`, g.GetBakingRollout().GetId(), g.isChosen(60), g.isChosen(30))
	case g.GetIncomingRollout() != nil && (g.EvaluateGate(0, (*controlv1.Holder).GetRenewal).Passes() && g.isChosen(70) || g.isChosen(10)):
		commit := g.NewCommit()
		if g.release.ClusterVersion >= core.ClusterVersion3 {
			commit.DeferredCohorts = pick(g, nil, []byte{1}, []byte{7}, []byte{255, 1})
		}
		if g.GetClusterVersion() >= core.ClusterVersion5 {
			commit.UntriedSites = pick(g, nil, nil, []string{"b"})
		}
		return "commit {" + prototext.Format(commit) + "}"
	}
	return g.formatRenewals()
}

func (g *generator) formatFinishRecovery() string {
	finish := &controlv1.FinishRecovery{RecoveryIndex: g.GetRecoveryIndex()}
	if g.GetClusterVersion() >= core.ClusterVersion4 && g.isChosen(80) {
		finish.Serving = g.GetRecovery().GetEpochRecord().GetServing()
		finish.Assignments = map[string]string{pick(g, workerNames...): pick(g, versionNames...)}
	}
	if g.GetClusterVersion() >= core.ClusterVersion5 && g.isChosen(50) {
		finish.DepartedWorkers = []string{pick(g, workerNames...)}
		finish.NameBindings = controlapi.ListNameBindings(&controlv1.Registry{Versions: []*controlv1.Version{{Name: "v4", Digest: make([]byte, sha256.Size)}}})
	}
	return "finish_recovery {" + prototext.Format(finish) + "}"
}

func (g *generator) formatRenewals() string {
	desired, text := g.GetDesiredState(), fmt.Sprintf("renew_leases {ttl {seconds: %d}", pick(g, 10, 10, 20))
	if g.GetClusterVersion() >= core.ClusterVersion3 {
		text += g.pickFields(50, "earlier_grant_lifetime {seconds: 12}")
	}
	if g.isChosen(6) {
		g.routerVersion = pick(g, 0, g.release.ClusterVersion-1, g.release.ClusterVersion, g.release.ClusterVersion, g.release.ClusterVersion+1)
	}
	for _, router := range routerNames {
		renewal := &controlv1.Renewal{Router: router, Incarnation: 1, Sequence: g.index - pick[uint64](g, 0, 0, 0, 2), SeenIndex: g.index - 1, Relinquished: g.isChosen(1)}
		renewal.Capacity = &controlv1.SiteCapacity{Digest: controlapi.GetIncomingVersion(desired).GetDigest(), VerifiedSlots: pick[int64](g, 69, 70, 300, 300, 300, 300)}
		if g.isChosen(5) {
			renewal.Incarnation++
		}
		if g.isChosen(70) {
			renewal.ReleasedBelowEpoch, renewal.ReleasedWaveIndex, renewal.ReleaseAttempt = desired.GetEpoch(), desired.GetWaveIndex(), desired.GetReleaseAttempt()
		}
		if g.routerVersion >= core.ClusterVersion3 && g.isChosen(97) {
			renewal.ClusterVersion = g.routerVersion
		}
		if g.IsRecovering() {
			renewal.EpochRecord = g.newEpochRecord()
		}
		text += " renewals {" + prototext.Format(renewal) + "}"
	}
	return text + "}"
}

func (g *generator) newEpochRecord() *controlv1.EpochRecord {
	record := controlapi.CopyEpochRecord(g.record)
	if g.release.ClusterVersion < core.ClusterVersion4 || g.isChosen(20) {
		record.Serving = nil
	}
	return record
}

// formatUnrelatedDecision returns one of the leader's other entries, which may be stale.
func (g *generator) formatUnrelatedDecision() string {
	holder := &controlv1.Holder{}
	if holders := g.ListHolders(); len(holders) > 0 {
		holder = pick(g, holders...)
	}
	expiry := fmt.Sprintf("expire_lease {router: %q incarnation: %d grant_index: %d}", holder.GetRenewal().GetRouter(), holder.GetRenewal().GetIncarnation(), holder.GetGrantIndex()+pick[uint64](g, 0, 0, 0, 1))
	choices := []string{expiry, expiry, expiry, fmt.Sprintf("activate {epoch: %d}", g.random.IntN(4)), fmt.Sprintf("finish_recovery {recovery_index: %d}", g.GetRecoveryIndex())}
	if g.release.ClusterVersion < core.ClusterVersion4 && g.GetClusterVersion() == core.ClusterVersion2 {
		choices = append(choices, fmt.Sprintf("preload {rollout_id: %d}", g.GetLatestRollout().GetId()))
	}
	if g.release.ClusterVersion >= core.ClusterVersion3 && g.isChosen(30) {
		choices = append(choices, fmt.Sprintf("raise_cluster_version {version: %d}", pick(g, core.ClusterVersion3, g.release.ClusterVersion)))
	}
	if g.release.ClusterVersion >= core.ClusterVersion3 {
		choices = append(choices,
			fmt.Sprintf("assign_workers {rollout_id: %d %s}", g.GetIncomingRollout().GetId(),
				g.pickFields(80, fmt.Sprintf("changes {key: %q value: %q}", pick(g, workerNames...), pick(g, versionNames...)))),
			fmt.Sprintf("complete_join {workers: %q}", pick(g, workerNames...)),
			fmt.Sprintf("set_ttl_limit {ttl {seconds: %d} grantable: %v}", pick(g, 10, 20), g.isChosen(50)))
	}
	if g.release.ClusterVersion >= core.ClusterVersion4 {
		choices = append(choices, "update_swaps {"+g.pickFields(60, `check {worker: "a-worker"}`,
			fmt.Sprintf(`verdict {scope {platform: "%d"} result: %d}`, g.random.IntN(3), 1+g.random.IntN(3)))+"}")
	}
	if g.GetClusterVersion() >= core.ClusterVersion5 {
		choices = append(choices, fmt.Sprintf("require_canary {rollout_id: %d}", g.GetIncomingRollout().GetId()))
	}
	return pick(g, choices...)
}

// formatVersion5Operation returns a command that a leader refuses below cluster version 5.
func (g *generator) formatVersion5Operation() string {
	worker := pick(g, workerNames...)
	restore := fmt.Sprintf(`add_nodes {are_recorded: true registry_rank: %d source {log_index: %[1]d} members {%s %s} %s}`, g.random.IntN(10), g.formatWorker(worker),
		g.pickFields(40, `key_sha256: "other"`, "ephemeral: true", "drained: true"), g.pickFields(30, fmt.Sprintf("dropped_nodes: %q", pick(g, workerNames...))))
	if g.IsRecovering() && g.isChosen(70) {
		return restore
	}
	return pick(g, restore, fmt.Sprintf("remove_nodes {names: %q unregistered_names: %[1]q}", worker),
		fmt.Sprintf("remove_version {digest: %s}", formatDigest(pick(g, versionNames...))))
}

func (g *generator) formatCommand(operation string) string {
	key := g.index
	if g.isChosen(4) {
		key -= uint64(g.random.IntN(2))
	}
	return fmt.Sprintf(`command {idempotency_key: "%d" %s%s}`, key, operation, g.pickFields(5, "accept_outage: true"))
}

func (g *generator) formatRolloutOperation() string {
	options := g.pickFields(12, "stage_only: true", "urgent: true", "accept_shedding: true", "site_bandwidth_limit: 1000", "deadline {seconds: 60}", `reason: "errors"`)
	options += g.pickFields(40, "canary_share: 0.1", "force: true")
	if g.release.ClusterVersion < core.ClusterVersion4 || g.GetClusterVersion() > core.ClusterVersion2 {
		options += g.pickFields(40, "bake {seconds: 60}") // Otherwise the leader refuses it without logging it.
	}
	options += g.pickFields(8, fmt.Sprintf("max_delay {seconds: %d}", pick(g, -1, 1)))
	start := fmt.Sprintf("start_rollout {version: %q options {%s}}", pick(g, versionNames...), options)
	overdueBake := fmt.Sprintf("overdue_bake_rollout_id: %d", g.GetBakingRollout().GetId())
	pause := pick(g, "pause_rollout {}", "resume_rollout {}")
	if g.release.ClusterVersion >= core.ClusterVersion4 && g.GetClusterVersion() < core.ClusterVersion4 {
		pause = start // The leader refuses a pause without logging it.
	}
	return pick(g, start, start, start, start,
		"undo_rollout {options {"+options+"}}", "undo_rollout {}", fmt.Sprintf("undo_rollout {version: %q}", pick(g, versionNames...)),
		"promote_rollout {"+g.pickFields(30, "urgent: true", "accept_shedding: true", overdueBake)+"}",
		fmt.Sprintf("abort_rollout {rollout_id: %d %s}", pick(g, 0, 0, g.GetIncomingRollout().GetId()), g.pickFields(50, `reason: "deadline"`)),
		pause, pause)
}

func (g *generator) formatRegistryOperation() string {
	version, worker, site := pick(g, versionNames...), pick(g, workerNames...), pick(g, "a", "b", "c")
	node, credential := pick(g, worker, worker, worker, worker, worker, "b-router", "a-control"), pick(g, "alice", "bob", "token")
	drained := g.pickFields(40, "drained: true")
	return pick(g,
		fmt.Sprintf("register_version {version {name: %q digest: %s}}", version, formatDigest(pick(g, version, version, version, "v1"))),
		fmt.Sprintf("remove_version {name: %q}", version),
		pick(g, "add_nodes {members {"+g.formatWorker(worker)+"}}", `add_nodes {members {name: "b-router" role: "router" site: "b" address: "b:1"}}`),
		pick(g, fmt.Sprintf("remove_node {name: %q}", node), fmt.Sprintf(`remove_nodes {names: %q %s}`, worker, g.pickFields(50, `names: "a-spot"`))),
		pick(g, fmt.Sprintf("drain_node {name: %q %s}", node, drained), fmt.Sprintf(`drain_nodes {names: [%q, "a-worker"] %s}`, node, drained)),
		pick(g, fmt.Sprintf("drain_site {name: %q %s}", site, drained), fmt.Sprintf("drain_site {name: %q}", site), fmt.Sprintf("remove_site {name: %q}", site)),
		g.formatRegistration(worker), g.formatRegistration(worker), g.formatRegistration("a-spot"),
		pick(g, "create_key {"+g.formatKey()+"}", "import_keys {keys {"+g.formatKey()+"} keys {"+g.formatKey()+"}}"),
		fmt.Sprintf(`revoke_key {name: "key%d"}`, g.random.IntN(4)),
		pick(g, fmt.Sprintf("revoke_credential {name: %q}", credential), fmt.Sprintf(`issue_credential {name: %q role: "operator" generation: %d %s}`,
			credential, pick(g, 0, controlapi.FindCredential(g.GetAccess(), credential).GetGeneration()), g.pickFields(30, "expiry {seconds: 100}"))),
		fmt.Sprintf("restore_access {%s}", g.pickFields(60, fmt.Sprintf("credentials {name: %q generation: %d}", credential, g.random.Uint64N(g.index)),
			fmt.Sprintf("api_keys {keys {%s} revoked_sha256: %s}", g.formatKey(), formatDigest(fmt.Sprint(g.random.IntN(6)))))))
}

// formatBoundaryOperation returns a command with a name or a number that validation may refuse.
func (g *generator) formatBoundaryOperation() string {
	name := pick(g, "", "two words", "UPPER", "operator", "-dash", "a.b_c", strings.Repeat("n", 63), strings.Repeat("n", 65), strings.Repeat("n", 129))
	number := pick(g, -1, 0, state.MaxSlotCount, state.MaxSlotCount+1)
	return pick(g, "",
		fmt.Sprintf("register_version {version {name: %q digest: %s size_bytes: %d}}", name, pick(g, formatDigest(name), `"short"`), number),
		fmt.Sprintf(`add_nodes {members {name: %q role: "worker" site: "a" address: %q slots: 1}}`, name, pick(g, "host:9", "host", "host :9", "host\n:9")),
		fmt.Sprintf(`add_nodes {members {name: "large" role: %q site: %q address: "host:9" slots: %d}}`, pick(g, "worker", "origin", "operator"), pick(g, "a", name), number),
		fmt.Sprintf("import_keys {keys {name: %q sha256: %s}}", name, pick(g, formatDigest(name), `"short"`)),
		fmt.Sprintf(`issue_credential {name: %q role: "viewer"}`, name), fmt.Sprintf("revoke_credential {name: %q}", name),
		fmt.Sprintf(`start_rollout {version: "v1" options {%s}}`, pick(g, "site_bandwidth_limit: -1", "deadline {seconds: -1}")))
}

func (g *generator) formatWorker(name string) string {
	return fmt.Sprintf(`name: %q role: "worker" site: %q address: "%s:%d" slots: %d`, name, name[:1], name[:1], pick(g, 2, 3, 3, 3, 4), pick(g, 100, 100, 100, 50))
}

func (g *generator) formatRegistration(worker string) string {
	if g.release.ClusterVersion < core.ClusterVersion3 {
		return "add_nodes {members {" + g.formatWorker(worker) + "}}"
	}
	member, fields := g.formatWorker(worker), g.pickFields(50, "join: true")
	existing := controlapi.FindMember(g.GetDesiredState().GetRegistry(), worker)
	if g.isChosen(85) {
		member += " key_sha256: " + cmp.Or(g.pickFields(15, `"other"`), fmt.Sprintf("%q", worker))
	}
	// Only the leader builds these fields.
	if g.release.ClusterVersion >= core.ClusterVersion4 {
		member, fields = member+g.pickFields(40, "ephemeral: true"), fields+g.pickFields(30, "leave: true")
		if existing != nil {
			fields += g.pickFields(40, "replaced {"+prototext.Format(existing)+"}")
		}
		if existing != nil && g.GetClusterVersion() >= core.ClusterVersion5 {
			fields += g.pickFields(30, "keeps_machine: true")
		}
	}
	return "register_node {member {" + member + "}" + fields + "}"
}

func (g *generator) formatKey() string {
	number := g.random.IntN(6)
	return fmt.Sprintf(`name: "key%d" sha256: %s`, number%4, formatDigest(fmt.Sprint(number))) + g.pickFields(6, "priority: -1", "max_streams: 5", "client_ids: true", "burst: -1")
}
