package checker

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/history"
)

func TestResidencyFollowsTheWorkersRecords(t *testing.T) {
	regionalID := (&history.Request{ID: 7, Region: "eu"}).FormatRegionalID()
	inRegion := map[core.SiteName]string{"paris": regionalID}
	formatStart := func(year int, logsRequests bool) string {
		return fmt.Sprintf(`{"time":"%d-01-01T00:00:00Z","msg":"gate record","event":"started","log_requests":%t}`+"\n", year, logsRequests)
	}
	for name, testCase := range map[string]struct {
		requestIDs    map[core.SiteName]string
		expectedKinds []Kind
		// ohioLog, unless nil, replaces the lines before the request record at that site.
		ohioLog []string
	}{
		"in the region":                     {map[core.SiteName]string{"paris": regionalID, "ohio": "other"}, nil, nil},
		"in another region too":             {map[core.SiteName]string{"paris": regionalID, "ohio": regionalID}, []Kind{LeftRegion}, nil},
		"in a site without one":             {map[core.SiteName]string{"unlabeled": regionalID}, []Kind{LeftRegion}, nil},
		"in no worker's records":            {map[core.SiteName]string{"paris": "other"}, []Kind{UnrecordedRegion}, nil},
		"another log is empty":              {inRegion, []Kind{UnrecordedRegion}, []string{}},
		"another worker lacks log_requests": {inRegion, []Kind{UnrecordedRegion}, []string{formatStart(2026, false)}},
		"log_requests is set too late":      {inRegion, []Kind{UnrecordedRegion}, []string{formatStart(2026, false), formatStart(2028, true)}},
		"log_requests is set in time":       {inRegion, nil, []string{formatStart(2025, false), formatStart(2026, true), formatStart(2028, true)}},
		"another log has a gap": {inRegion, []Kind{UnrecordedRegion}, []string{
			formatStart(2026, true), `{"time":"2028-01-01T00:00:00Z","msg":"log lines were dropped, because standard error was blocked"}` + "\n",
		}},
	} {
		t.Run(name, func(t *testing.T) {
			var facts Facts
			for site, region := range map[core.SiteName]core.RegionName{"paris": "eu", "ohio": "us", "unlabeled": ""} {
				worker := core.Member{Name: core.NodeName(site + "-worker"), Role: core.RoleWorker, Site: site}
				log := formatStart(2026, true)
				if site == "ohio" && testCase.ohioLog != nil {
					log = strings.Join(testCase.ohioLog, "")
				}
				log += fmt.Sprintf(`{"time":"2027-01-01T00:00:00Z","msg":"request record","request_id":%q}`+"\n", testCase.requestIDs[site])
				records, err := ReadWorkerRecords(strings.NewReader(log), worker.Name)
				require.NoError(t, err)
				facts.Workers, facts.WorkerRecords = append(facts.Workers, worker), append(facts.WorkerRecords, records...)
				facts.Routers = append(facts.Routers, core.Member{Role: core.RoleRouter, Site: site, Region: region})
			}
			evidence, merged := NewEvidence(), NewEvidence()
			evidence.Observe(Source{SkipTokenCheck: true}, &history.Record{
				Request: history.Request{Region: "eu"}, Outcome: history.Completed, StatusCode: 200, Epoch: 1, Version: "v1", ServingSite: "paris", BodyEpochs: []core.Epoch{1},
			})
			merged.Merge(evidence)
			require.Equal(t, testCase.expectedKinds, Check(merged, facts).ListKinds())
		})
	}
}
