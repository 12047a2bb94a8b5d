package relay

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
)

func TestIdleSourcesCountOnlyAgainstTheConnectionLimit(t *testing.T) {
	s := &Service{config: Config{MaxConnectionCount: 96, MaxBufferBytes: 96 << 20}, sources: map[core.NodeName]*source{
		"active": {connections: []*sourceConnection{{requestCount: 3}}, dialCount: 2},
	}}
	for index := range 30 {
		s.sources[core.NodeName(fmt.Sprint("idle", index))] = &source{connections: []*sourceConnection{{}}}
	}
	require.Equal(t, 24-3, s.countAvailableConnections(4<<20))
	require.Equal(t, 96-33, s.countAvailableConnections(1<<20))
}
