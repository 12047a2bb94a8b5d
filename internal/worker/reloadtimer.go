package worker

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// reloadTimer measures WorkerVersion.ReloadDuration. The zero value is ready for use.
type reloadTimer struct {
	reloads map[core.Digest]reload
}

type reload struct {
	// startedAt is zero unless the version is verified and planned, and not ready.
	startedAt time.Time
	latest    *durationpb.Duration
}

// setDurations must see every report.
func (t *reloadTimer) setDurations(report *controlv1.WorkerReport, planned []core.Digest, now time.Time) {
	reloads := map[core.Digest]reload{}
	for _, version := range report.GetVersions() {
		digest := core.Digest(version.GetDigest())
		before := t.reloads[digest]
		after := reload{latest: before.latest}
		switch {
		case controlapi.IsReady(version) && !before.startedAt.IsZero():
			after.latest = durationpb.New(now.Sub(before.startedAt).Round(time.Millisecond))
		case !controlapi.IsReady(version) && controlapi.HasCompleteCopy(version) && slices.Contains(planned, digest):
			after.startedAt = cmp.Or(before.startedAt, now)
		}
		reloads[digest], version.ReloadDuration = after, after.latest
	}
	t.reloads = reloads
}
