package transport_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/file/reload"
	"github.com/gulmora/gulmora/internal/net/pki"
	"github.com/gulmora/gulmora/internal/net/transport"
	"github.com/gulmora/gulmora/internal/node/nodetest"
)

const greetingProtocol = "greeting/1"

var (
	routerIdentity = pki.Identity{Name: "router-1", Role: core.RoleRouter, Site: "east"}
	workerIdentity = pki.Identity{Name: "worker-1", Role: core.RoleWorker, Site: "west"}
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// startServer runs a worker that sends the peer's name and site to routers only.
func startServer(t *testing.T, files pki.Files) core.Member {
	t.Helper()
	credentials, err := pki.Load(files)
	require.NoError(t, err)
	server := transport.NewServer(credentials, slog.New(slog.DiscardHandler))
	routers := []core.Role{core.RoleRouter}
	server.HandleProtocol(greetingProtocol, routers, func(_ context.Context, connection *transport.Conn) {
		fmt.Fprintf(connection, "%s@%s", connection.Peer.Name, connection.Peer.Site)
	})
	server.HandleHTTP("/", routers, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		fmt.Fprint(writer, transport.PeerFromContext(request.Context()), " ", request.Proto)
	}))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	nodetest.Start(t, func(ctx context.Context) error { return server.Serve(ctx, listener) })
	return core.Member{Name: workerIdentity.Name, Role: core.RoleWorker, Address: listener.Addr().String()}
}

func newDialer(t *testing.T, files pki.Files, network transport.NetworkConfig) *transport.Dialer {
	t.Helper()
	credentials, err := pki.Load(files)
	require.NoError(t, err)
	dialer, err := transport.NewDialer(credentials, network)
	require.NoError(t, err)
	t.Cleanup(dialer.Close)
	return dialer
}

// readGreeting returns what the server sends to the holder of files, which is empty if either end refuses.
func readGreeting(t *testing.T, files pki.Files, server core.Member) string {
	t.Helper()
	connection, err := newDialer(t, files, transport.NetworkConfig{}).Dial(t.Context(), server, greetingProtocol)
	if err != nil {
		return ""
	}
	defer connection.Close()
	greeting, _ := io.ReadAll(connection)
	return string(greeting)
}

func TestProtocolAdmitsOnlyItsRolesFromTheSameFleet(t *testing.T) {
	fleet := nodetest.NewFleet(t)
	server := startServer(t, fleet.Issue(workerIdentity))
	require.Equal(t, "router-1@east", readGreeting(t, fleet.Issue(routerIdentity), server))
	require.Empty(t, readGreeting(t, fleet.Issue(workerIdentity), server))
	require.Empty(t, readGreeting(t, nodetest.NewFleet(t).Issue(routerIdentity), server))
}

func TestServerRefusesMissingAndUntrustedClientCertificates(t *testing.T) {
	fleet := nodetest.NewFleet(t)
	server := startServer(t, fleet.Issue(workerIdentity))
	trusted, err := pki.Load(fleet.Issue(routerIdentity))
	require.NoError(t, err)
	untrusted, err := pki.Load(nodetest.NewFleet(t).Issue(routerIdentity))
	require.NoError(t, err)
	for _, certificate := range []tls.Certificate{{}, untrusted.NewTLSConfig().Certificates[0]} {
		config := trusted.NewTLSConfig(greetingProtocol)
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }
		connection, err := tls.Dial("tcp", server.Address, config)
		require.NoError(t, err)
		greeting, err := io.ReadAll(connection)
		require.Error(t, err)
		require.Empty(t, greeting)
		_ = connection.Close()
	}
}

func TestHTTPRefusalNamesTheRole(t *testing.T) {
	fleet := nodetest.NewFleet(t)
	server := startServer(t, fleet.Issue(workerIdentity))
	for identity, expected := range map[pki.Identity]string{
		routerIdentity: "200 router router-1 HTTP/2.0",
		workerIdentity: `403 {"code":"permission_denied","message":"the certificate of worker worker-1 is not permitted`,
	} {
		client, baseURL := newDialer(t, fleet.Issue(identity), transport.NetworkConfig{}).HTTPClient(server)
		response, err := client.Get(baseURL)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Contains(t, fmt.Sprintf("%d %s", response.StatusCode, body), expected)
	}
}

func TestDialRefusesAnotherNodeAtTheAddress(t *testing.T) {
	fleet := nodetest.NewFleet(t)
	server := startServer(t, fleet.Issue(workerIdentity))
	server.Name = "worker-2"
	_, err := newDialer(t, fleet.Issue(routerIdentity), transport.NetworkConfig{}).Dial(t.Context(), server, greetingProtocol)
	require.ErrorContains(t, err, "certificate is for worker worker-1")
}

func TestDialFollowsTheAddressMap(t *testing.T) {
	fleet := nodetest.NewFleet(t)
	server := startServer(t, fleet.Issue(workerIdentity))
	path := filepath.Join(t.TempDir(), "addresses.yaml")
	require.NoError(t, os.WriteFile(path, []byte("127.0.0.1:0: "+server.Address), 0o600))
	server.Address = "127.0.0.1:0"
	connection, err := newDialer(t, fleet.Issue(routerIdentity), transport.NetworkConfig{AddressMapFile: path}).Dial(t.Context(), server, greetingProtocol)
	require.NoError(t, err)
	defer connection.Close()
	require.Equal(t, workerIdentity, connection.Peer)
}

func TestRunningServerFollowsAuthorityRotation(t *testing.T) {
	slowtest.SkipIfShort(t)
	authorityDirectory, serverDirectory := t.TempDir(), t.TempDir()
	issue := func(directory string, identity pki.Identity) pki.Files {
		authority, err := pki.CreateAuthority(authorityDirectory)
		require.NoError(t, err)
		files, err := authority.Issue(directory, identity)
		require.NoError(t, err)
		return files
	}
	server := startServer(t, issue(serverDirectory, workerIdentity))
	originalClient := issue(t.TempDir(), routerIdentity)
	require.ErrorContains(t, pki.RotateAuthority(authorityDirectory, pki.RotationSwitch), `the next step is "prepare"`)

	previousClient := originalClient
	for _, step := range []pki.RotationStep{pki.RotationPrepare, pki.RotationSwitch, pki.RotationFinish} {
		require.NoError(t, pki.RotateAuthority(authorityDirectory, step))
		require.NoError(t, pki.RotateAuthority(authorityDirectory, step), "a retry of %s", step)
		client := issue(t.TempDir(), routerIdentity)
		require.NotEmpty(t, readGreeting(t, client, server), "only the client has applied %s", step)
		issue(serverDirectory, workerIdentity)
		time.Sleep(reload.CheckInterval)
		require.NotEmpty(t, readGreeting(t, previousClient, server), "only the server has applied %s", step)
		previousClient = client
	}
	require.Empty(t, readGreeting(t, originalClient, server))
}
