package runner

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/cluster"
	"github.com/gulmora/gulmora/internal/lab/report"
)

// measureMigrations skips the routers that do not respond.
func (r *run) measureMigrations(ctx context.Context) (sum report.Migrations, _ error) {
	for _, router := range r.cluster.File.NodesWithRole(core.RoleRouter) {
		metrics, err := cluster.ReadEndpoint(ctx, router, "/metrics")
		if err != nil {
			continue
		}
		if err := addMigrations(&sum, metrics); err != nil {
			return sum, fmt.Errorf("metrics of %s: %w", router.Name, err)
		}
	}
	return sum, nil
}

func addMigrations(sum *report.Migrations, metrics []byte) error {
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(metrics))
	// sumCounter adds the series that have no label kind, or the kind prompt.
	sumCounter := func(name string) (total int) {
		for _, series := range families["gulmora_router_"+name].GetMetric() {
			if !slices.ContainsFunc(series.GetLabel(), func(label *dto.LabelPair) bool { return label.GetName() == "kind" && label.GetValue() != "prompt" }) {
				total += int(series.GetCounter().GetValue())
			}
		}
		return total
	}
	sum.StreamCount += sumCounter("migrations_total")
	sum.OverrunCount += sumCounter("migration_overruns_total")
	sum.RepeatedTokenCount += sumCounter("repeated_prefill_tokens_total")
	sum.PromptTokenCount += sumCounter("usage_tokens_total")
	return err
}
