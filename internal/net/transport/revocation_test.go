package transport_test

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/net/pki"
	"github.com/gulmora/gulmora/internal/net/transport"
	"github.com/gulmora/gulmora/internal/node/nodetest"
)

const echoProtocol = "echo/1"

// echoPair is a router and a worker, whose connections and HTTP responses stay open.
type echoPair struct {
	router, worker *pki.Credentials
	dialer         *transport.Dialer
	member         core.Member
}

func startEchoPair(t *testing.T, generation uint64) (pair echoPair) {
	fleet := nodetest.NewFleet(t)
	load := func(identity pki.Identity) *pki.Credentials {
		identity.Generation = generation
		credentials, err := pki.Load(fleet.Issue(identity))
		require.NoError(t, err)
		return credentials
	}
	pair.router, pair.worker = load(routerIdentity), load(workerIdentity)
	server, routers := transport.NewServer(pair.worker, slog.New(slog.DiscardHandler)), []core.Role{core.RoleRouter}
	server.HandleProtocol(echoProtocol, routers, func(_ context.Context, connection *transport.Conn) { _, _ = io.Copy(connection, connection) })
	server.HandleHTTP("/", routers, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_ = http.NewResponseController(writer).Flush()
		<-request.Context().Done()
	}))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	nodetest.Start(t, func(ctx context.Context) error { return server.Serve(ctx, listener) })
	pair.member = core.Member{Name: workerIdentity.Name, Role: core.RoleWorker, Address: listener.Addr().String()}
	pair.dialer, err = transport.NewDialer(pair.router, transport.NetworkConfig{})
	require.NoError(t, err)
	t.Cleanup(pair.dialer.Close)
	return pair
}

func exchangeByte(connection net.Conn) error {
	if _, err := connection.Write([]byte{1}); err != nil {
		return err
	}
	_, err := connection.Read(make([]byte, 1))
	return err
}

func TestRevocationOfANodeClosesItsConnectionsAtEitherEnd(t *testing.T) {
	const generation = 7
	for name, revoke := range map[string]func(echoPair, uint64){
		"client": func(pair echoPair, lowest uint64) {
			pair.worker.SetRevocations(pki.Revocations{"node/router-1": lowest, "router-1": 99})
		},
		"server": func(pair echoPair, lowest uint64) {
			pair.router.SetRevocations(pki.Revocations{"node/worker-1": lowest, "worker-1": 99})
		},
	} {
		t.Run(name, func(t *testing.T) {
			pair := startEchoPair(t, generation)
			connection, err := pair.dialer.Dial(t.Context(), pair.member, echoProtocol)
			require.NoError(t, err)
			defer connection.Close()
			client, baseURL := pair.dialer.HTTPClient(pair.member)
			client.Timeout = time.Minute
			response, err := client.Get(baseURL)
			require.NoError(t, err)
			defer response.Body.Close()
			runtime.GC()

			revoke(pair, generation)
			require.NoError(t, exchangeByte(connection), "the certificate was issued after that revocation")
			revoke(pair, generation+1)
			require.Error(t, exchangeByte(connection))
			_, err = io.ReadAll(response.Body)
			require.Error(t, err)
			require.NotErrorIs(t, err, context.DeadlineExceeded)
			_, err = transport.FetchBody(t.Context(), client, baseURL)
			require.ErrorContains(t, err, "is revoked, because the node was removed")
		})
	}
}
