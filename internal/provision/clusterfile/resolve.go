package clusterfile

import (
	"context"
	"slices"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/net/resolver"
)

// ResolveAddresses keeps slow nameservers out of the timeouts of a command's calls. It starts the lookups of the
// nodes that commands call, and returns when those of a majority of the control nodes have ended, or ctx has.
func (f *File) ResolveAddresses(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, member := range slices.Concat(f.MembersWithRole(core.RoleOrigin), f.MembersWithRole(core.RoleRouter)) {
		resolver.Default.Prefetch(member.Address)
	}
	controls, resolved := f.MembersWithRole(core.RoleControl), make(chan struct{})
	for _, control := range controls {
		done := resolver.Default.Prefetch(control.Address)
		go func() {
			<-done
			wakeup.SendUnlessDone(ctx, resolved, struct{}{})
		}()
	}
	for range min(len(controls)/2+1, len(controls)) {
		select {
		case <-resolved:
		case <-ctx.Done():
		}
	}
}
