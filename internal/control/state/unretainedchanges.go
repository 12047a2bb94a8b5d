package state

import (
	"bytes"
	"regexp"
	"strings"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// changeKind is the part of a registry entry that a command decides.
type changeKind int

const (
	// changeIdentity decides whether a name is registered, and to which machine.
	changeIdentity changeKind = iota
	changeRegistration
	changeDrain
	changeUndrain
	changeSiteRemoval
	changeSiteUndrain
)

var changeKindsByOperation = map[string]changeKind{
	"remove_node": changeIdentity, "remove_nodes": changeIdentity, "register_node": changeRegistration, "add_nodes": changeRegistration,
	"drain_node": changeDrain, "drain_nodes": changeDrain, "undrain_node": changeUndrain, "undrain_nodes": changeUndrain,
	"remove_site": changeSiteRemoval, "undrain_site": changeSiteUndrain,
}

// These match Change.Arguments, which describeCommand formats.
var (
	namesPattern    = regexp.MustCompile(`\bnames?=([^ }]*)`)
	identityPattern = regexp.MustCompile(`\b(join|leave)=true`)
)

// unretainedChanges is what the audit log knows of the commands that both a router's registry and the
// replay log lack: those below cluster version 6, and those that the replay log has dropped.
type unretainedChanges struct {
	state    *State
	recorded *controlv1.Registry
	isNamed  map[namedChange]bool
	// hasUnknownNames has the kinds for which the audit log has truncated a list of names, or dropped a record.
	hasUnknownNames map[changeKind]bool
}

type namedChange struct {
	kind changeKind
	name string
}

func (s *State) findUnretainedChanges(recorded *controlv1.Registry) unretainedChanges {
	result := unretainedChanges{s, recorded, map[namedChange]bool{}, map[changeKind]bool{}}
	changes, baseIndex := s.ListChanges(), s.getReplayLog().GetBaseIndex()
	for _, kind := range changeKindsByOperation {
		result.hasUnknownNames[kind] = len(changes) == maxChangeCount && !s.isOwnEntryIn(recorded, changes[0].GetLogIndex())
	}
	for _, change := range changes {
		kind, isRelevant := changeKindsByOperation[change.GetOperation()]
		if !isRelevant || change.GetLogIndex() > baseIndex || s.isOwnEntryIn(recorded, change.GetLogIndex()) {
			continue
		}
		if identityPattern.MatchString(change.GetArguments()) {
			kind = changeIdentity
		}
		result.hasUnknownNames[kind] = result.hasUnknownNames[kind] || strings.HasSuffix(change.GetArguments(), "...")
		for _, match := range namesPattern.FindAllStringSubmatch(change.GetArguments(), -1) {
			for name := range strings.SplitSeq(match[1], ",") {
				result.isNamed[namedChange{kind, name}] = true
			}
		}
	}
	return result
}

// hasChange reports whether a command of kind may have had name as its object, which is site or one of its nodes.
func (c unretainedChanges) hasChange(kind changeKind, name, site string) bool {
	return c.isNamed[namedChange{kind, name}] ||
		c.hasUnknownNames[kind] && !c.state.isOwnEntryIn(c.recorded, min(c.state.getReplayLog().GetBaseIndex(), c.state.getSiteChangeIndex(site)))
}

// mergeMember returns the entry for a name that both registries have, unless a changeIdentity has decided it.
func (c unretainedChanges) mergeMember(surviving, recorded *controlv1.Member) *controlv1.Member {
	hasChange := func(kind changeKind) bool { return c.hasChange(kind, recorded.GetName(), recorded.GetSite()) }
	isSameMachine := surviving.GetRole() == recorded.GetRole() && bytes.Equal(surviving.GetKeySha256(), recorded.GetKeySha256())
	var merged *controlv1.Member
	switch {
	case !isSameMachine:
		merged = controlapi.CloneShallow(recorded)
	case hasChange(changeRegistration):
		merged = controlapi.OverlayFields(recorded, surviving)
	default:
		merged = controlapi.OverlayFields(surviving, recorded)
	}
	merged.Drained = surviving.GetDrained() && (isSameMachine || hasChange(changeDrain)) || recorded.GetDrained() && !hasChange(changeUndrain)
	return merged
}
