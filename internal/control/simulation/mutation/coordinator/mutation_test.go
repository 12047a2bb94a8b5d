// The mutants run in other processes, so the race detector would add nothing.
//go:build !race

package coordinator_test

import (
	"testing"

	"github.com/gulmora/gulmora/internal/control/simulation/mutation"
)

func TestMutations(t *testing.T) { mutation.RunShard(t, mutation.ShardCoordinator) }
