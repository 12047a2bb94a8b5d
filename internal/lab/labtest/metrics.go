package labtest

import (
	"bufio"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

// ReadMetric returns the value of node's series with name.
func ReadMetric(t testing.TB, node clusterfile.Node, name string) float64 {
	response, err := http.Get(node.AdminURL + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	for scanner := bufio.NewScanner(response.Body); scanner.Scan(); {
		if text, found := strings.CutPrefix(scanner.Text(), name+" "); found {
			value, err := strconv.ParseFloat(text, 64)
			require.NoError(t, err)
			return value
		}
	}
	t.Fatalf("%s has no metric %s", node.Name, name)
	return 0
}
