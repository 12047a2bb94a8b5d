package usage

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
)

func TestLabelsAreBoundedAndIdleValuesAreReplaced(t *testing.T) {
	registry := prometheus.NewRegistry()
	recorder, now := NewRecorder(Options{Metrics: registry}), time.Now()
	countRequestsBy := func(label string) map[string]float64 {
		families, err := registry.Gather()
		require.NoError(t, err)
		counts := map[string]float64{}
		for _, family := range families {
			for _, metric := range family.GetMetric() {
				for _, pair := range metric.GetLabel() {
					if pair.GetName() == label && pair.GetValue() != "" {
						counts[pair.GetValue()] += metric.GetCounter().GetValue()
					}
				}
			}
		}
		return counts
	}
	recordRequest := func(name string, endedAt time.Time) {
		recorder.RecordFirstToken(core.VersionName(name), endedAt, endedAt)
		recorder.RecordRequest(Request{KeyName: name, Version: core.VersionName(name), Epoch: 1, Code: CodeSuccess, EndedAt: endedAt})
	}
	for index := range 10_000 {
		recordRequest(fmt.Sprint("name", index), now)
	}
	recordRequest("later", now.Add(keyIdleTimeout))
	for label, limit := range map[string]int{"key": maxKeyLabelCount, "version": maxVersionLabelCount} {
		counts := countRequestsBy(label)
		require.Len(t, counts, limit+1)
		require.EqualValues(t, 10_000-limit, counts[overflowValue])
		require.Contains(t, counts, "later")
		require.NotContains(t, counts, "name0")
	}
}

// BenchmarkRecordRequest includes encoding and writing the record.
func BenchmarkRecordRequest(b *testing.B) {
	recorder, now := NewRecorder(Options{Log: DefaultLogConfig(), DataDirectory: b.TempDir(), Logger: slog.Default(), Metrics: prometheus.NewRegistry()}), time.Now()
	defer recorder.Close()
	request := Request{
		ID: strings.Repeat("A", 26), KeyName: "default", Epoch: 7, Version: "v7", Site: "east", Code: CodeSuccess, PromptTokenCount: 1155, OutputTokenCount: 211,
		ReceivedAt: now, FirstTokenAt: now.Add(51234567), EndedAt: now.Add(5312345678),
	}
	for b.Loop() {
		recorder.RecordFirstToken(request.Version, request.ReceivedAt, request.FirstTokenAt)
		if written := recorder.RecordRequest(request); written != nil {
			<-written
		}
	}
}
