// Package fault defines the faults that a lab can inject. It performs no I/O.
package fault

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
)

// Kind names a type of fault.
type Kind string

// The kinds of fault. docs/configuration/scenario.yaml describes each one.
const (
	Crash            Kind = "crash"
	SilentCrash      Kind = "silent_crash"
	Shutdown         Kind = "shutdown"
	Pause            Kind = "pause"
	Partition        Kind = "partition"
	Disconnect       Kind = "disconnect"
	ResetConnections Kind = "reset_connections"
	SlowLink         Kind = "slow_link"
	SlowMachine      Kind = "slow_machine"
	SlowDisk         Kind = "slow_disk"
	SlowWriteBack    Kind = "slow_write_back"
	ColdCache        Kind = "cold_cache"
	SlowEngine       Kind = "slow_engine"
	FullDisk         Kind = "full_disk"
	FullMemory       Kind = "full_memory"
	SnapshotDisk     Kind = "snapshot_disk"
	CorruptFiles     Kind = "corrupt_files"
	CorruptWrites    Kind = "corrupt_writes"
	FailingSync      Kind = "failing_sync"
	CorruptPackets   Kind = "corrupt_packets"
	ClockStep        Kind = "clock_step"
	ClockDrift       Kind = "clock_drift"
)

// DiskState is the condition of a node's data directory when it starts again.
type DiskState string

// The disk states other than the zero value, which leaves the directory intact.
const (
	DiskErased   DiskState = "erased"
	DiskRestored DiskState = "restored"
)

// Direction restricts a link fault. The zero value means both directions.
type Direction string

// The directions, as seen from the target.
const (
	Outbound Direction = "outbound"
	Inbound  Direction = "inbound"
)

// Spec is a kind of fault with its parameters.
type Spec struct {
	Kind Kind      `yaml:"kind"`
	Disk DiskState `yaml:"disk"`
	// Peers are the sites at the far end of a link fault. The default is every
	// site that is not a target.
	Peers     []core.SiteName `yaml:"peers"`
	Direction Direction       `yaml:"direction"`
	Bandwidth units.Bandwidth `yaml:"bandwidth"`
	// Delay is added to each direction of a link, or to each fsync.
	Delay time.Duration `yaml:"delay"`
	// Factor is how many times slower a processor or an engine runs.
	Factor  float64          `yaml:"factor"`
	Version core.VersionName `yaml:"version"`
	// Offset is added to the wall clock.
	Offset time.Duration `yaml:"offset"`
	// Rate is the clock's rate error: 0.001 gains a millisecond each second.
	Rate float64 `yaml:"rate"`
}

type kindRules struct {
	optional        []string
	requiredAny     []string    // at least one of these parameters must be set
	roles           []core.Role // nil if the kind applies to every role
	isInstantaneous bool
}

var (
	storageRoles = []core.Role{core.RoleWorker, core.RoleOrigin}
	diskRoles    = []core.Role{core.RoleWorker, core.RoleOrigin, core.RoleControl}
)

var rulesByKind = map[Kind]kindRules{
	Crash:            {optional: []string{"disk"}},
	SilentCrash:      {optional: []string{"disk"}},
	Shutdown:         {optional: []string{"disk"}},
	Pause:            {},
	Partition:        {optional: []string{"peers", "direction"}},
	Disconnect:       {},
	ResetConnections: {isInstantaneous: true},
	SlowLink:         {optional: []string{"peers", "direction"}, requiredAny: []string{"bandwidth", "delay"}},
	SlowMachine:      {requiredAny: []string{"bandwidth", "factor"}},
	SlowDisk:         {roles: diskRoles, requiredAny: []string{"bandwidth", "delay"}},
	ColdCache:        {roles: storageRoles, requiredAny: []string{"bandwidth"}},
	SlowWriteBack:    {roles: storageRoles, requiredAny: []string{"bandwidth"}},
	SlowEngine:       {roles: []core.Role{core.RoleWorker}, requiredAny: []string{"factor"}},
	FullDisk:         {roles: diskRoles},
	FullMemory:       {roles: storageRoles},
	SnapshotDisk:     {isInstantaneous: true},
	CorruptFiles:     {roles: storageRoles, requiredAny: []string{"version"}, isInstantaneous: true},
	CorruptWrites:    {roles: storageRoles},
	FailingSync:      {roles: storageRoles},
	CorruptPackets:   {isInstantaneous: true},
	ClockStep:        {requiredAny: []string{"offset"}},
	ClockDrift:       {requiredAny: []string{"rate"}},
}

// UnmarshalText accepts a known kind in any letter case, with hyphens or underscores.
func (k *Kind) UnmarshalText(text []byte) error {
	*k = Kind(strings.ReplaceAll(strings.ToLower(string(text)), "-", "_"))
	return k.validate()
}

// UnmarshalText ignores letter case.
func (d *DiskState) UnmarshalText(text []byte) error {
	*d = DiskState(strings.ToLower(string(text)))
	return nil
}

// UnmarshalText ignores letter case.
func (d *Direction) UnmarshalText(text []byte) error {
	*d = Direction(strings.ToLower(string(text)))
	return nil
}

func (k Kind) validate() error {
	if _, isKnown := rulesByKind[k]; !isKnown {
		return fmt.Errorf("fault kind %q is not one of %v", k, ListKinds())
	}
	return nil
}

// ListKinds returns every kind in alphabetical order.
func ListKinds() []Kind { return slices.Sorted(maps.Keys(rulesByKind)) }

// IsInstantaneous reports whether the fault is a single event with nothing to undo.
func (s Spec) IsInstantaneous() bool { return rulesByKind[s.Kind].isInstantaneous }

// AppliesTo reports whether the fault has an effect on a node with the given role.
func (s Spec) AppliesTo(role core.Role) bool {
	roles := rulesByKind[s.Kind].roles
	return roles == nil || slices.Contains(roles, role)
}

// AffectsLocalTraffic reports whether the fault also acts on connections inside
// a site, which then have to pass through the emulator.
func (s Spec) AffectsLocalTraffic() bool {
	return s.Kind == Disconnect || s.Kind == ResetConnections || s.Kind == CorruptPackets ||
		s.Kind == SlowMachine && s.Bandwidth > 0
}

// ImpairsStaging reports whether a worker with this fault is unhealthy, in the
// sense that it cannot be expected to stage a version as fast as the others.
func (s Spec) ImpairsStaging() bool {
	if s.Kind == Partition {
		return len(s.Peers) == 0
	}
	return !slices.Contains([]Kind{SlowLink, SlowWriteBack, ColdCache, FullMemory, SlowEngine, ClockStep, ClockDrift}, s.Kind)
}

// Validate checks that the parameters suit the kind and are in range.
func (s Spec) Validate() error {
	if err := s.Kind.validate(); err != nil {
		return err
	}
	rules := rulesByKind[s.Kind]
	isSet := map[string]bool{
		"disk": s.Disk != "", "peers": len(s.Peers) > 0, "direction": s.Direction != "",
		"bandwidth": s.Bandwidth != 0, "delay": s.Delay != 0, "factor": s.Factor != 0,
		"version": s.Version != "", "offset": s.Offset != 0, "rate": s.Rate != 0,
	}
	for _, parameter := range slices.Sorted(maps.Keys(isSet)) {
		if isSet[parameter] && !slices.Contains(slices.Concat(rules.optional, rules.requiredAny), parameter) {
			return fmt.Errorf("fault kind %s does not take %s", s.Kind, parameter)
		}
	}
	if len(rules.requiredAny) > 0 && !slices.ContainsFunc(rules.requiredAny, func(name string) bool { return isSet[name] }) {
		return fmt.Errorf("fault kind %s requires %s", s.Kind, strings.Join(rules.requiredAny, " or "))
	}
	return s.validateRanges()
}

func (s Spec) validateRanges() error {
	isFactorValid := s.Factor == 0 || s.Factor >= 1 && s.Factor <= 1000
	isRateValid := s.Rate >= -0.5 && s.Rate <= 0.5
	switch {
	case !slices.Contains([]DiskState{"", DiskErased, DiskRestored}, s.Disk):
		return fmt.Errorf("disk is %q, must be %s or %s", s.Disk, DiskErased, DiskRestored)
	case !slices.Contains([]Direction{"", Outbound, Inbound}, s.Direction):
		return fmt.Errorf("direction is %q, must be %s or %s", s.Direction, Outbound, Inbound)
	case s.Delay < 0:
		return fmt.Errorf("delay is %s, must not be negative", s.Delay)
	case !isFactorValid:
		return fmt.Errorf("factor is %v, must be between 1 and 1000", s.Factor)
	case !isRateValid:
		return fmt.Errorf("rate is %v, must be between -0.5 and 0.5", s.Rate)
	}
	return nil
}
