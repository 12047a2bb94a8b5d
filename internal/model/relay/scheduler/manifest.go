package scheduler

import "time"

const (
	// localManifestTimeout and remoteManifestTimeout are the waits before a second
	// source is asked for a manifest. Each further attempt waits one period longer.
	localManifestTimeout  = 500 * time.Millisecond
	remoteManifestTimeout = 5 * time.Second
)

// manifestFetch is the latest request for a version's manifest.
type manifestFetch struct {
	source       *subscription
	deadline     time.Duration
	attemptCount int
}

// requestManifest asks the nearest source for the manifest, unless a request is
// in progress. Only the owner of stripe 0 asks another site.
func (s *Scheduler) requestManifest(v *version) {
	fetch := &v.manifestFetch
	if v.hasManifest || fetch.source != nil && fetch.source.isUsable() && s.now < fetch.deadline {
		return
	}
	var best *subscription
	for _, sub := range v.subscriptions {
		isPermitted := sub.peer.distance != distanceRemote || v.ownedStripes.containsStripe(0)
		if !isPermitted || !sub.isUsable() || !sub.status.HasManifest {
			continue
		}
		// Retries choose at random, so that no set of faulty sources is asked forever.
		isRetry := fetch.attemptCount > 0
		if best == nil || isRetry && s.random.IntN(2) == 0 || !isRetry && sub.peer.distance < best.peer.distance {
			best = sub
		}
	}
	if best == nil {
		return
	}
	timeout := localManifestTimeout
	if best.peer.distance == distanceRemote {
		timeout = remoteManifestTimeout
	}
	fetch.attemptCount++
	fetch.source, fetch.deadline = best, s.now+time.Duration(fetch.attemptCount)*timeout
	s.sendToSource(best.peer, ManifestRequest{Version: v.key})
}
