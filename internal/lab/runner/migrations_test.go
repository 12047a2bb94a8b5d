package runner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/lab/report"
)

func TestMigrationsAreSummedOverRoutersAndCountOnlyPromptTokens(t *testing.T) {
	const metrics = `# TYPE gulmora_router_migrations_total counter
gulmora_router_migrations_total 3
# TYPE gulmora_router_repeated_prefill_tokens_total counter
gulmora_router_repeated_prefill_tokens_total 50
# TYPE gulmora_router_usage_tokens_total counter
gulmora_router_usage_tokens_total{kind="prompt",version="v1"} 100
gulmora_router_usage_tokens_total{kind="prompt",version="v2"} 200
gulmora_router_usage_tokens_total{kind="output",version="v2"} 7
`
	var sum report.Migrations
	for range 2 {
		require.NoError(t, addMigrations(&sum, []byte(metrics)))
	}
	require.Equal(t, report.Migrations{StreamCount: 6, RepeatedTokenCount: 100, PromptTokenCount: 600}, sum)
}
