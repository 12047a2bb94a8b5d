// Package workerdelta encodes a site's worker reports as their difference from earlier ones.
// Lists of reports are sorted by name. No function modifies a report, and results share
// the unchanged parts of their inputs.
package workerdelta

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// maxListCount is how many lists a router and the leader keep as possible bases. Both keep the oldest one.
const maxListCount = 8

// List is the reports of the workers that one router reached at one instant.
type List struct {
	// ID is never 0.
	ID      uint64
	Workers []*controlv1.WorkerReport
}

// FindList returns the index of the list that has id, or -1.
func FindList(lists []List, id uint64) int {
	return slices.IndexFunc(lists, func(list List) bool { return list.ID == id })
}

// AppendList appends list, and drops the second one above maxListCount.
func AppendList(lists []List, list List) []List {
	if len(lists) == maxListCount {
		lists = slices.Delete(lists, 1, 2)
	}
	return append(lists, list)
}

// Search returns the position of the named worker in workers.
func Search(workers []*controlv1.WorkerReport, name string) (index int, found bool) {
	return slices.BinarySearchFunc(workers, name, func(worker *controlv1.WorkerReport, name string) int { return cmp.Compare(worker.GetName(), name) })
}

// Compare orders reports by name.
func Compare(first, second *controlv1.WorkerReport) int {
	return cmp.Compare(first.GetName(), second.GetName())
}

// Compute returns the delta from base to current.
func Compute(base, current List) *controlv1.WorkerDelta {
	delta, workers := &controlv1.WorkerDelta{BaseId: base.ID, Id: current.ID}, current.Workers
	for index, known := range base.Workers {
		for len(workers) > 0 && Compare(workers[0], known) < 0 {
			delta.Added, workers = append(delta.Added, workers[0]), workers[1:]
		}
		if len(workers) == 0 || Compare(workers[0], known) > 0 {
			delta.RemovedIndexes = append(delta.RemovedIndexes, uint32(index))
			continue
		}
		if patch := computePatch(known.ProtoReflect(), workers[0].ProtoReflect()); patch != nil {
			patch.Index = uint32(index)
			delta.Patches = append(delta.Patches, patch)
		}
		workers = workers[1:]
	}
	delta.Added = append(delta.Added, workers...)
	return delta
}

// IsEmpty reports whether delta changes no report.
func IsEmpty(delta *controlv1.WorkerDelta) bool {
	return len(delta.GetAdded())+len(delta.GetRemovedIndexes())+len(delta.GetPatches()) == 0
}

// Apply returns the list from which delta was computed. It fails unless lists has a base that delta fits.
func Apply(lists []List, delta *controlv1.WorkerDelta) (List, error) {
	index := FindList(lists, delta.GetBaseId())
	if index < 0 {
		return List{}, fmt.Errorf("base_id %016x is unknown", delta.GetBaseId())
	}
	workers, err := applyChanges(lists[index].Workers, delta)
	return List{ID: delta.GetId(), Workers: workers}, err
}

func applyChanges(base []*controlv1.WorkerReport, delta *controlv1.WorkerDelta) ([]*controlv1.WorkerReport, error) {
	workers := slices.Clone(base)
	for _, patch := range delta.GetPatches() {
		if int(patch.GetIndex()) >= len(base) {
			return nil, fmt.Errorf("a patch has index %d, and the base has %d workers", patch.GetIndex(), len(base))
		}
		patched, err := applyPatch(base[patch.GetIndex()].ProtoReflect(), patch)
		if err != nil {
			return nil, fmt.Errorf("patch the report of %s: %w", base[patch.GetIndex()].GetName(), err)
		}
		workers[patch.GetIndex()] = patched.Interface().(*controlv1.WorkerReport)
	}
	for _, index := range delta.GetRemovedIndexes() {
		if int(index) >= len(base) {
			return nil, fmt.Errorf("removed_indexes has %d, and the base has %d workers", index, len(base))
		}
		workers[index] = nil
	}
	workers = slices.DeleteFunc(workers, func(worker *controlv1.WorkerReport) bool { return worker == nil })
	if len(delta.GetAdded()) > 0 {
		workers = append(workers, delta.GetAdded()...)
		slices.SortFunc(workers, Compare)
	}
	return workers, nil
}
