package cli

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/net/transport"
	"github.com/gulmora/gulmora/internal/preview"
)

const previewPollInterval = 500 * time.Millisecond

func newRolloutPreviewCommand() *cobra.Command {
	var port uint16
	var scope string
	command := &cobra.Command{
		Use:   "preview",
		Short: "Serve the staged version on loopback, to this operator alone",
		Long: `Serve the staged version on loopback, to this operator alone.

The command waits until a worker has loaded the version, prints a base URL and an
API key for any OpenAI SDK, and forwards requests to the workers until it is
interrupted. Responses have no epoch, and no API key of the fleet gives access.`,
		Example: "  gulmora rollout start v2 --stage-only\n  gulmora rollout preview --port 8000",
		Args:    cobra.NoArgs,
		RunE: withControlClient(func(command *cobra.Command, control *client.Client, _ []string) error {
			pool, err := preview.NewPool(command.Context(), control, scope)
			if err != nil {
				return err
			}
			listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
			if err != nil {
				return err
			}
			defer listener.Close()
			if err := waitForPreviewWorker(command, pool); err != nil {
				return err
			}
			proxy, url := preview.NewProxy(pool, control.Dialer()), "http://"+listener.Addr().String()+"/v1"
			result := map[string]string{"version": pool.Version, "url": url, "api_key": proxy.APIKey}
			if err := printMessage(command, result, "Serving a preview of %s. In another shell:\n  export OPENAI_BASE_URL=%s OPENAI_API_KEY=%s", pool.Version, url, proxy.APIKey); err != nil {
				return err
			}
			return transport.ServeHTTP(command.Context(), listener, proxy, slog.Default())
		}),
	}
	command.Flags().Uint16Var(&port, "port", 0, "loopback port to serve on (default any free port)")
	command.Flags().StringVar(&scope, "on", "", "use only this worker or site")
	return command
}

func waitForPreviewWorker(command *cobra.Command, pool *preview.Pool) error {
	for lastMessage := ""; ; {
		_, err := pool.ListWorkers(command.Context())
		if !errors.Is(err, preview.ErrNoWorker) {
			return err
		}
		if err.Error() != lastMessage {
			lastMessage = err.Error()
			fmt.Fprintln(command.ErrOrStderr(), "Waiting:", lastMessage)
		}
		if backoff.Sleep(command.Context(), previewPollInterval) != nil {
			return err
		}
	}
}
