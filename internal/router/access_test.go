package router_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClientPortServesNoDiagnostics(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		east := fleet.startRouter("east")
		require.Equal(t, http.StatusOK, east.getStatus("/healthz"))
		for _, path := range []string{"/metrics", "/healthz/../metrics", "/debug/pprof/"} {
			require.Equal(t, http.StatusNotFound, east.getStatus(path), path)
		}
	})
}
