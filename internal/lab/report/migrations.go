package report

import "fmt"

// Migrations is the routers' counters at the end of a run. A router that has restarted lacks its earlier counts.
type Migrations struct {
	StreamCount int `json:"streams"`
	// OverrunCount is the targets that were later than the stream's reserve allowed.
	OverrunCount int `json:"overruns"`
	// RepeatedTokenCount is what engines read again, for migrations and resumptions. PromptTokenCount is what clients sent.
	RepeatedTokenCount int `json:"repeated_prefill_tokens"`
	PromptTokenCount   int `json:"prompt_tokens"`
}

func (r *Report) buildMigrationTable() table {
	section := newTable("Migrations", "STREAMS", "OVERRUNS", "REPEATED PREFILL TOKENS", "OF ALL PROMPT TOKENS")
	if moved := r.Migrations; moved.StreamCount > 0 || moved.RepeatedTokenCount > 0 {
		share := 100 * float64(moved.RepeatedTokenCount) / float64(max(moved.PromptTokenCount, 1))
		section.addRow(moved.StreamCount, moved.OverrunCount, moved.RepeatedTokenCount, fmt.Sprintf("%.1f%%", share))
	}
	return section
}
