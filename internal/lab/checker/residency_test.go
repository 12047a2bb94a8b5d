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
	for name, testCase := range map[string]struct {
		requestIDs    map[core.SiteName]string
		expectedKinds []Kind
	}{
		"in the region":          {map[core.SiteName]string{"paris": regionalID, "ohio": "other"}, nil},
		"in another region too":  {map[core.SiteName]string{"paris": regionalID, "ohio": regionalID}, []Kind{LeftRegion}},
		"in a site without one":  {map[core.SiteName]string{"unlabeled": regionalID}, []Kind{LeftRegion}},
		"in no worker's records": {map[core.SiteName]string{"paris": "other"}, []Kind{UnrecordedRegion}},
	} {
		t.Run(name, func(t *testing.T) {
			var facts Facts
			for site, region := range map[core.SiteName]core.RegionName{"paris": "eu", "ohio": "us", "unlabeled": ""} {
				worker := core.Member{Name: core.NodeName(site + "-worker"), Role: core.RoleWorker, Site: site}
				log := fmt.Sprintf(`{"time":"2027-01-01T00:00:00Z","msg":"request record","request_id":%q}`+"\n", testCase.requestIDs[site])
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
