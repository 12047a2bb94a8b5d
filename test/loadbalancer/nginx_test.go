package loadbalancer_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v4"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/fault"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/node/nodetest"
)

const nginxConfig = `daemon off; master_process off; pid %[1]s/pid; events {}
http {
	access_log off;
	client_body_temp_path %[1]s/body; proxy_temp_path %[1]s/proxy; fastcgi_temp_path %[1]s/fastcgi; uwsgi_temp_path %[1]s/uwsgi; scgi_temp_path %[1]s/scgi;
	server { listen %[2]s; location / { proxy_pass %[3]s; %[4]s } }
}`

// nginx speaks HTTP/1.0 to its servers by default.
func TestOnlyACutStreamIsAnErrorBehindNginx(t *testing.T) {
	for name, test := range map[string]struct {
		usesTLS    bool
		directives string
	}{"plaintext": {}, "TLS": {usesTLS: true}, "no Connection header": {directives: `proxy_set_header Connection "";`}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			executable, directory, topology := findProxy(t, "nginx"), t.TempDir(), labtest.NewTopology()
			scheme := "http:"
			if certificatePath := filepath.Join(directory, "api.pem"); test.usesTLS {
				scheme = "https:"
				saveTestCertificate(t, certificatePath)
				require.NoError(t, yaml.Unmarshal(fmt.Appendf(nil, "router: {client_tls: {certificate: %[1]q, key: %[1]q}}", certificatePath), &topology.Settings))
			}
			lab, address, configPath := labtest.Start(t, labtest.Options{Topology: topology}), nodetest.ReserveAddresses(t, 1)[0], filepath.Join(directory, "nginx.conf")
			routers := lab.File.NodesWithRole(core.RoleRouter)[:1]
			routerURL := strings.Replace(routers[0].URL, "http:", scheme, 1)
			require.NoError(t, os.WriteFile(configPath, fmt.Appendf(nil, nginxConfig, directory, address, routerURL, test.directives), 0o600))
			startProxy(t, executable, "-e", "stderr", "-c", configPath)
			fleet := balancedFleet{Lab: lab, client: &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}, url: "http://" + address + "/v1/chat/completions"}
			require.Eventually(t, func() bool { return fleet.sendChat("") == "served by site1" }, time.Minute, 100*time.Millisecond)

			openStream := func(tokenCount int) io.Reader {
				response, err := fleet.openStream(fleet.client, tokenCount, "")
				require.NoError(t, err)
				t.Cleanup(func() { _ = response.Body.Close() })
				return response.Body
			}
			_, err := io.Copy(io.Discard, openStream(8))
			require.NoError(t, err)
			cut := openStream(100_000)
			_, err = lab.InjectFault(fault.Spec{Kind: fault.Crash}, routers)
			require.NoError(t, err)
			_, err = io.Copy(io.Discard, cut)
			require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		})
	}
}
