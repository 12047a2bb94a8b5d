package state

import (
	"bytes"
	"slices"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// ListDepartedWorkers returns the names of the ephemeral workers that have left and may return.
func (s *State) ListDepartedWorkers() (names []string) {
	for _, departed := range s.snapshot.GetDepartedWorkers() {
		names = append(names, departed.GetName())
	}
	return names
}

func (s *State) hasDeparted(member *controlv1.Member) bool {
	return slices.ContainsFunc(s.snapshot.GetDepartedKeys(), matchKey(member)) || s.findDepartedWorker(member) != nil
}

// findDepartedWorker returns nil also for a worker that left below cluster version 5.
func (s *State) findDepartedWorker(member *controlv1.Member) *controlv1.Member {
	return find(s.snapshot.GetDepartedWorkers(), s.matchDeparture(member))
}

// mayReturn reports whether member has left as an ephemeral worker, and no operator has removed it or its site since.
func (s *State) mayReturn(member *controlv1.Member) bool {
	_, hasSite := searchSites(s.sites, member.GetSite())
	return s.hasDeparted(member) && (hasSite || s.findDepartedWorker(member) != nil || s.GetClusterVersion() < core.ClusterVersion5)
}

func matchKey(member *controlv1.Member) func([]byte) bool {
	return func(key []byte) bool { return bytes.Equal(key, member.GetKeySha256()) }
}

// matchDeparture takes a departure without a key, which restoreDepartures records, for that of any joined worker
// with its name and site, other than one that was replaced or removed.
func (s *State) matchDeparture(member *controlv1.Member) func(*controlv1.Member) bool {
	return func(departed *controlv1.Member) bool {
		if len(departed.GetKeySha256()) == 0 {
			return len(member.GetKeySha256()) > 0 && departed.GetName() == member.GetName() && departed.GetSite() == member.GetSite() &&
				!slices.ContainsFunc(s.snapshot.GetFormerKeys(), matchKey(member))
		}
		return matchKey(member)(departed.GetKeySha256())
	}
}

func (t transition) recordDeparture(member *controlv1.Member) {
	t.snapshot.DepartedKeys = appendBounded(t.snapshot.GetDepartedKeys(), member.GetKeySha256(), MaxMemberCount)
	if t.GetClusterVersion() >= core.ClusterVersion5 {
		departed := &controlv1.Member{Name: member.GetName(), Site: member.GetSite(), KeySha256: member.GetKeySha256(), Drained: member.GetDrained()}
		t.snapshot.DepartedWorkers = appendBounded(t.snapshot.GetDepartedWorkers(), departed, MaxMemberCount)
	}
}

func (t transition) clearDeparture(member *controlv1.Member) {
	t.snapshot.DepartedKeys = slices.DeleteFunc(t.snapshot.GetDepartedKeys(), matchKey(member))
	t.snapshot.DepartedWorkers = slices.DeleteFunc(t.snapshot.GetDepartedWorkers(), t.matchDeparture(member))
}

// forgetDepartedWorkers follows an operator's removal. It covers the workers with removedNames, and those whose site has no node left.
func (t transition) forgetDepartedWorkers(removedNames ...string) {
	isForgotten := map[string]bool{}
	t.snapshot.DepartedWorkers = slices.DeleteFunc(t.snapshot.GetDepartedWorkers(), func(departed *controlv1.Member) bool {
		_, hasSite := searchSites(t.sites, departed.GetSite())
		key := string(departed.GetKeySha256())
		isForgotten[key] = !hasSite || slices.Contains(removedNames, departed.GetName())
		if isForgotten[key] {
			t.recordFormerKey(departed)
		}
		return isForgotten[key]
	})
	t.snapshot.DepartedKeys = slices.DeleteFunc(t.snapshot.GetDepartedKeys(), func(key []byte) bool { return isForgotten[string(key)] })
}

// recordFormerKeys records the keys that only previous lists, except those of the ephemeral workers that have left.
func (t transition) recordFormerKeys(previous, registry *controlv1.Registry) {
	for _, member := range previous.GetMembers() {
		isKey := matchKey(member)
		if !isKey(controlapi.FindMember(registry, member.GetName()).GetKeySha256()) && !slices.ContainsFunc(t.snapshot.GetDepartedKeys(), isKey) {
			t.recordFormerKey(member)
		}
	}
}

func (t transition) recordFormerKey(member *controlv1.Member) {
	if len(member.GetKeySha256()) > 0 && t.GetClusterVersion() >= core.ClusterVersion5 {
		t.snapshot.FormerKeys = appendBounded(t.snapshot.GetFormerKeys(), member.GetKeySha256(), MaxMemberCount)
	}
}

// admitReplacedKeys adds a departure without a key for each of names that had left before the loss, and is not registered.
// Such a worker may have returned in the lost log, replaced its key and left again.
func (t transition) admitReplacedKeys(names []string) {
	latestDepartures := map[string]*controlv1.Member{}
	for _, departed := range t.snapshot.GetDepartedWorkers() {
		latestDepartures[departed.GetName()] = departed
	}
	for _, name := range names {
		if departed := latestDepartures[name]; len(departed.GetKeySha256()) > 0 && controlapi.FindMember(t.desired.GetRegistry(), name) == nil {
			latestDepartures[name] = &controlv1.Member{Name: name, Site: departed.GetSite(), Drained: departed.GetDrained()}
			t.snapshot.DepartedWorkers = appendBounded(t.snapshot.GetDepartedWorkers(), latestDepartures[name], MaxMemberCount)
		}
	}
}

// restoreDepartures skips any of names that is no longer an ephemeral worker.
func (t transition) restoreDepartures(names []string) error {
	t.admitReplacedKeys(names)
	var departed []string
	isDepartedKey := map[string]bool{}
	for _, name := range names {
		if member := controlapi.FindMember(t.desired.GetRegistry(), name); member.GetEphemeral() && t.GetClusterVersion() >= core.ClusterVersion5 {
			// The worker may have replaced its key in the lost log.
			departure := &controlv1.Member{Name: name, Site: member.GetSite(), Drained: member.GetDrained()}
			t.snapshot.DepartedWorkers = appendBounded(t.snapshot.GetDepartedWorkers(), departure, MaxMemberCount)
			departed, isDepartedKey[string(member.GetKeySha256())] = append(departed, name), true
		}
	}
	if len(departed) == 0 {
		return nil
	}
	err := t.deleteMembers(departed...)
	t.snapshot.FormerKeys = slices.DeleteFunc(t.snapshot.GetFormerKeys(), func(key []byte) bool { return isDepartedKey[string(key)] })
	return err
}
