package http2server

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/summerwind/h2spec"
	"github.com/summerwind/h2spec/config"

	"github.com/gulmora/gulmora/internal/core/slowtest"
)

// blockingConn has no backlog, which suffices for clients that always read.
type blockingConn struct{ net.Conn }

func (blockingConn) GetBacklogSize() int { return 0 }
func (blockingConn) WaitForBacklog()     {}

func startEchoServer(t *testing.T) *net.TCPAddr {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	server := newTestServer(http.HandlerFunc(echoBody))
	server.MaxStreamCount = 100
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go server.ServeConn(t.Context(), blockingConn{conn})
		}
	}()
	return listener.Addr().(*net.TCPAddr)
}

func TestH2spec(t *testing.T) {
	slowtest.SkipIfShort(t)
	address := startEchoServer(t)
	hasPassed, err := h2spec.Run(&config.Config{
		Host: address.IP.String(), Port: address.Port, Path: "/", Timeout: 8 * time.Second, MaxHeaderLen: 4000, Strict: true,
	})
	require.NoError(t, err)
	require.True(t, hasPassed)
}

func TestConcurrentBodiesExceedConnectionWindow(t *testing.T) {
	slowtest.SkipIfShort(t)
	url := "http://" + startEchoServer(t).String()
	transport := &http.Transport{Protocols: &http.Protocols{}, MaxConnsPerHost: 1}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	checkEcho := func(size int) {
		body := make([]byte, size)
		_, _ = rand.Read(body)
		response, err := (&http.Client{Transport: transport}).Post(url, "", bytes.NewReader(body))
		if assert.NoError(t, err) {
			defer response.Body.Close()
			echoed, err := io.ReadAll(response.Body)
			assert.NoError(t, err)
			assert.True(t, bytes.Equal(append([]byte("echo:"), body...), echoed))
		}
	}
	checkEcho(5 * receiveWindowSize)
	var clients sync.WaitGroup
	for index := range 16 {
		clients.Go(func() {
			for range 20 {
				checkEcho(index * 5000)
			}
		})
	}
	clients.Wait()
}
