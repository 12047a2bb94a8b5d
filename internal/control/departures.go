package control

import (
	"context"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const absenceCheckInterval = time.Second

// removeDeadWorkers unregisters the ephemeral workers that have stopped without leaving, until ctx
// ends. One that answers at its address stays, because only its routers cannot reach it.
func (s *server) removeDeadWorkers(ctx context.Context) {
	for backoff.Sleep(ctx, absenceCheckInterval) == nil {
		var absent []*controlv1.Member
		if err := s.group.Do(ctx, func() { absent = s.coordinator.ListAbsentWorkers() }); err != nil {
			continue
		}
		var probes sync.WaitGroup
		for _, worker := range absent {
			probes.Go(func() {
				if !s.node.HasOtherProcess(ctx, controlapi.DecodeMember(worker), 0) {
					_ = s.group.Do(ctx, func() { s.coordinator.RemoveAbsentWorker(worker) }) // The next check repeats it.
				}
			})
		}
		probes.Wait()
	}
}
