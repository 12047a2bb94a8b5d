package dispatch

import (
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/net/streamlink"
	"github.com/gulmora/gulmora/internal/router/spill"
)

// pausableConn delays writes while isPaused is set.
type pausableConn struct {
	net.Conn
	isPaused atomic.Bool
}

func (c *pausableConn) Write(data []byte) (int, error) {
	for c.isPaused.Load() {
		time.Sleep(time.Millisecond)
	}
	return c.Conn.Write(data)
}

type statelessHandler struct{ streamlink.Handler }

func (statelessHandler) HandleState([]byte) error { return nil }

// connectUpstream runs both ends of a real link, and returns the remote one.
func (f *fixture) connectUpstream(role core.Role, remote *fixture) (*streamlink.Session, *pausableConn) {
	clientEnd, serverEnd := net.Pipe()
	conn := &pausableConn{Conn: serverEnd}
	member := core.Member{Name: core.NodeName(role), Role: role, Site: remote.site}
	session := remote.spillServer.newSession(conn)
	var handler streamlink.Handler = session
	if role == core.RoleWorker {
		handler = statelessHandler{session}
	}
	go func() { _ = session.link.Run(f.t.Context(), handler) }()
	go func() { _ = f.connector.runLink(f.t.Context(), linkKey{member: member}, clientEnd) }()
	f.advanceTime(time.Second)
	return session.link, conn
}

func (f *fixture) hasResponsiveUpstream() bool {
	f.scheduler.mutex.Lock()
	defer f.scheduler.mutex.Unlock()
	return len(f.scheduler.workers.members) > 0 && f.scheduler.workers.members[0].isHealthy(time.Now()) || len(f.scheduler.peers.members) > 0 && f.scheduler.peers.members[0].path.GetState(time.Now()) != spill.PathSilent
}

func TestOnlyAPauseBeyondTheMarginIsSilence(t *testing.T) {
	for _, role := range []core.Role{core.RoleWorker, core.RoleRouter} {
		for _, margin := range []time.Duration{0, 3 * time.Second} {
			t.Run(fmt.Sprint(role, " ", margin), func(t *testing.T) {
				config := DefaultConfig()
				config.SilenceMargin = margin
				bubble.Run(t, func(t *testing.T) {
					f := newConfiguredFixture(t, "east", config)
					link, conn := f.connectUpstream(role, newFixture(t, "west"))
					for _, load := range []int{0, 1} {
						link.SetLoad(load)
						for range 100 {
							f.advanceTime(70 * time.Millisecond)
							require.True(t, f.hasResponsiveUpstream(), "load %d", load)
						}
					}
					for _, pause := range []time.Duration{300 * time.Millisecond, 2 * time.Second} {
						conn.isPaused.Store(true)
						f.advanceTime(pause)
						wasResponsive := f.hasResponsiveUpstream()
						conn.isPaused.Store(false)
						f.advanceTime(time.Second)
						isTolerated := pause < margin+time.Second
						require.Equal(t, isTolerated, wasResponsive, "during a pause of %v", pause)
						require.Equal(t, isTolerated, f.hasResponsiveUpstream(), "after a pause of %v", pause)
					}
				})
			})
		}
	}
}
