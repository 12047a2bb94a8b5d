package health

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAWorkerIsComparedWithThoseOfItsSiteAndVersion(t *testing.T) {
	workers := []struct {
		site, version string
		seconds       float64
		expected      string
	}{
		{"a", "v1", 0.025, "25ms/token, 100% false"},
		{"a", "v1", 0.050, "50ms/token, 50% true"},
		{"a", "v2", 0.080, "80ms/token false"},
		{"older hardware", "v1", 0.040, "40ms/token, 100% false"},
		{"older hardware", "v1", 0.050, "50ms/token, 80% false"},
		{"alone", "v1", 0.100, "100ms/token, 50% true"},
	}
	var text string
	for _, worker := range workers {
		text += fmt.Sprintf(`nodes {site: %q versions {digest: %q state: VERSION_STATE_READY} inter_token_seconds: %v} `, worker.site, worker.version, worker.seconds)
	}
	status := parseStatus(t, text+`nodes {site: "a"}`)
	RateWorkerSpeeds(status, DefaultLimits())
	nodes := status.GetNodes()
	for index, worker := range workers {
		require.Equal(t, worker.expected, fmt.Sprint(DescribeSpeed(nodes[index]), " ", nodes[index].GetSlow()))
	}
	require.Empty(t, DescribeSpeed(nodes[len(workers)]))
}

func TestASlowCanaryMakesNoWorkerSlow(t *testing.T) {
	const worker = `nodes {site: "a" versions {digest: "v1" state: VERSION_STATE_READY} versions {digest: "v2" state: VERSION_STATE_READY} inter_token_seconds: %v} `
	for shares, isSlow := range map[string]bool{`version_shares {version: "v1"} `: true, `version_shares {version: "v2"} version_shares {version: "v1"} `: false} {
		status := parseStatus(t, shares+fmt.Sprintf(worker+worker, 0.025, 0.1))
		RateWorkerSpeeds(status, DefaultLimits())
		require.Equal(t, isSlow, status.GetNodes()[1].GetSlow(), shares)
	}
}
