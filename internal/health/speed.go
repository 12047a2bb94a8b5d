package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// peerGroup is the workers that have the same versions loaded. An empty site stands for the whole fleet.
type peerGroup struct{ site, digests string }

// RateWorkerSpeeds sets each measured worker's relative speed. It compares a worker with those
// of its site that serve the same versions, or with the fleet's if it is alone in its site.
// It omits a worker that serves several versions at once, whose speed depends on which of their clients it has.
func RateWorkerSpeeds(status *controlv1.Status, limits Limits) {
	measured := nodeList(status.GetNodes()).selectNodes(func(node *controlv1.NodeStatus) bool {
		return node.GetInterTokenSeconds() > 0 && (len(status.GetVersionShares()) < 2 || len(listReadyDigests(node)) < 2)
	})
	slices.SortFunc(measured, func(a, b *controlv1.NodeStatus) int {
		return cmp.Compare(a.GetInterTokenSeconds(), b.GetInterTokenSeconds())
	})
	intervals := map[peerGroup][]float64{}
	for _, worker := range measured {
		for _, group := range listPeerGroups(worker) {
			intervals[group] = append(intervals[group], worker.GetInterTokenSeconds())
		}
	}
	for _, worker := range measured {
		for _, group := range listPeerGroups(worker) {
			if peers := intervals[group]; len(peers) > 1 {
				// The lower median, so that the slower of two workers stands out.
				worker.RelativeSpeed = new(peers[(len(peers)-1)/2] / worker.GetInterTokenSeconds())
				worker.Slow = worker.GetRelativeSpeed() < float64(limits.WorkerSpeed)
				break
			}
		}
	}
}

func listReadyDigests(worker *controlv1.NodeStatus) (digests []string) {
	for _, version := range worker.GetVersions() {
		if controlapi.IsReady(version) {
			digests = append(digests, string(version.GetDigest()))
		}
	}
	return digests
}

func listPeerGroups(worker *controlv1.NodeStatus) []peerGroup {
	digests := strings.Join(listReadyDigests(worker), "")
	return []peerGroup{{worker.GetSite(), digests}, {"", digests}}
}

// DescribeSpeed returns a worker's time between tokens and its relative speed, or "".
func DescribeSpeed(worker *controlv1.NodeStatus) string {
	if worker.InterTokenSeconds == nil {
		return ""
	}
	text := FormatSeconds(worker.GetInterTokenSeconds()) + "/token"
	if worker.RelativeSpeed != nil {
		text += fmt.Sprintf(", %.0f%%", 100*worker.GetRelativeSpeed())
	}
	return text
}
