package openai

import (
	"context"
	"net"
	"net/http"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

// fetchLlamaBody is fetchBody for a client's request to llama-server, which notices the closed connection of an
// unstreamed request only after a second in which no request has output. A cancellation therefore closes only
// the sending side, and the request's slot stays occupied until the server has answered or closed the other.
func (c *call) fetchLlamaBody(ctx context.Context, path string, body []byte) (string, *workerv1.End) {
	dial := func(context.Context, string, string) (net.Conn, error) {
		conn, err := c.dial(ctx)
		if err != nil {
			return nil, err
		}
		c.hasConnected.Store(true)
		context.AfterFunc(ctx, func() {
			if duplex, canHalfClose := conn.(interface{ CloseWrite() error }); !canHalfClose || duplex.CloseWrite() != nil {
				_ = conn.Close()
			}
		})
		return conn, nil
	}
	// No other request may get the connection.
	transport := &http.Transport{DialContext: dial, DisableCompression: true, DisableKeepAlives: true}
	detached := &call{client: &client{baseURL: c.baseURL, transport: transport}, request: c.request}
	var response string
	failure, releaseSlot := make(chan *workerv1.End, 1), engine.HoldSlot(ctx)
	go func() {
		var end *workerv1.End
		response, end = detached.fetchBody(context.WithoutCancel(ctx), path, body)
		releaseSlot()
		failure <- end
	}()
	select {
	case end := <-failure:
		return response, end
	case <-ctx.Done():
		return "", newIOFailure(path, context.Cause(ctx))
	}
}
