package transport

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"os"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/net/pki"
)

// The sockets start with Reno, which every kernel permits, whatever the system's default is.
func TestOnlyConnectionsBetweenSitesSwitchToBBR(t *testing.T) {
	if allowed, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_allowed_congestion_control"); !bytes.Contains(allowed, []byte("bbr")) {
		t.Skip("the kernel does not permit BBR")
	}
	selectReno := func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) { setCongestionControl(int(descriptor), "reno") })
	}
	authority, err := pki.CreateAuthority(t.TempDir())
	require.NoError(t, err)
	issueCredentials := func(site core.SiteName) *pki.Credentials {
		files, err := authority.Issue(t.TempDir(), pki.Identity{Name: "worker", Role: core.RoleWorker, Site: site})
		require.NoError(t, err)
		credentials, err := pki.Load(files)
		require.NoError(t, err)
		return credentials
	}
	server, serverResults := NewServer(issueCredentials("east"), slog.New(slog.DiscardHandler)), make(chan bool, 1)
	server.HandleProtocol("test/1", []core.Role{core.RoleWorker}, func(_ context.Context, conn *Conn) { serverResults <- conn.IsLossTolerant() })
	listener, err := (&net.ListenConfig{Control: selectReno}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(t.Context(), listener) })
	t.Cleanup(serving.Wait)

	for site, expected := range map[core.SiteName]bool{"east": false, "west": true} {
		dialer, err := NewDialer(issueCredentials(site), NetworkConfig{})
		require.NoError(t, err)
		dialer.network.(*tcpNetwork).dialer.Control = selectReno
		conn, err := dialer.Dial(t.Context(), core.Member{Name: "worker", Role: core.RoleWorker, Address: listener.Addr().String()}, "test/1")
		require.NoError(t, err)
		require.Equal(t, []bool{expected, expected}, []bool{conn.IsLossTolerant(), <-serverResults}, site)
		require.NoError(t, conn.NetConn().Close())
	}
}
