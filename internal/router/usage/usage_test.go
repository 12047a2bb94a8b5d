package usage

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"syscall"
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

// limitedFile fails past capacity bytes, as a full disk does.
type limitedFile struct {
	bytes.Buffer
	capacity int
}

func (f *limitedFile) Write(data []byte) (int, error) {
	size, _ := f.Buffer.Write(data[:min(len(data), f.capacity-f.Len())])
	if size < len(data) {
		return size, syscall.ENOSPC
	}
	return size, nil
}

func (*limitedFile) Close() error { return nil }

func TestEveryRecordIsWrittenWholeOrCountedAsLost(t *testing.T) {
	file, lostCount := &limitedFile{}, 0
	log := &recordLog{file: file, onLoss: func(recordCount int, _ error) { lostCount += recordCount }}
	capacities := []int{0, 400, 400, 410, 1000, 1 << 20}
	for _, file.capacity = range capacities {
		log.writeBatch(make([]Request, 10))
	}
	lineCount := 0
	for line := range strings.Lines(file.String()) {
		require.True(t, json.Valid([]byte(line)), line)
		lineCount++
	}
	require.Greater(t, lineCount, 10)
	require.Equal(t, 10*len(capacities), lineCount+lostCount)

	lostCount = 0
	for range maxQueuedCount + 3 {
		log.addRequest(Request{})
	}
	require.Equal(t, 3, lostCount)
}

// BenchmarkRecordRequest includes encoding and writing the record.
func BenchmarkRecordRequest(b *testing.B) {
	recorder, now := NewRecorder(Options{Metrics: prometheus.NewRegistry()}), time.Now()
	log := &recordLog{file: DefaultLogConfig().openFile(b.TempDir())}
	defer log.file.Close()
	recorder.log = log
	request := Request{
		ID: strings.Repeat("A", 26), KeyName: "default", Epoch: 7, Version: "v7", Site: "east", Code: CodeSuccess, PromptTokenCount: 1155, OutputTokenCount: 211,
		ReceivedAt: now, FirstTokenAt: now.Add(51234567), EndedAt: now.Add(5312345678),
	}
	for b.Loop() {
		recorder.RecordFirstToken(request.Version, request.ReceivedAt, request.FirstTokenAt)
		recorder.RecordRequest(request)
		if len(log.queued) == 25 {
			log.writeBatch(log.queued)
			log.queued = log.queued[:0]
		}
	}
}
