package cli

import (
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/dashboard"
	"github.com/gulmora/gulmora/internal/health/overview"
	"github.com/gulmora/gulmora/internal/net/transport"
)

func newDashboardCommand() *cobra.Command {
	var port uint16
	var noBrowser bool
	command := &cobra.Command{
		Use:   "dashboard",
		Short: "Open a read-only, live view of the fleet in a browser",
		Long: `Open a read-only, live view of the fleet in a browser.

The command reads the fleet with the operator credential, and serves the page on
loopback at a secret URL until it is interrupted.`,
		Example: "  gulmora dashboard\n  gulmora dashboard --port 8080 --no-browser",
		Args:    cobra.NoArgs,
		RunE: withOverviewReader(func(command *cobra.Command, reader *overview.Reader) error {
			listener, err := net.Listen("tcp", net.JoinHostPort("127.0.0.1", strconv.Itoa(int(port))))
			if err != nil {
				return err
			}
			handler, path := dashboard.NewHandler(reader)
			url := "http://" + listener.Addr().String() + path
			if err := printMessage(command, map[string]string{"url": url}, "The dashboard is at %s", url); err != nil {
				return err
			}
			if !noBrowser {
				// Every local account can read a process's arguments, so the browser gets a private file with the URL.
				directory, err := os.MkdirTemp("", "gulmora-dashboard-")
				if err == nil {
					defer os.RemoveAll(directory)
					err = openBrowser(url, directory)
				}
				if err != nil {
					command.PrintErrf("Open the URL in a browser: %v\n", err)
				}
			}
			return transport.ServeHTTP(command.Context(), listener, handler, slog.Default())
		}),
	}
	command.Flags().Uint16Var(&port, "port", 0, "loopback port to serve on (default any free port)")
	command.Flags().BoolVar(&noBrowser, "no-browser", false, "only print the URL")
	return command
}

// openBrowser opens a page in directory that redirects to url. It ignores the result of the browser.
func openBrowser(url, directory string) error {
	path := filepath.Join(directory, "dashboard.html")
	page := fmt.Sprintf(`<!doctype html><meta http-equiv="refresh" content="0; url=%s"><a href="%[1]s">Open the dashboard</a>`, url)
	if err := os.WriteFile(path, []byte(page), 0o600); err != nil {
		return err
	}
	opener := "xdg-open"
	if runtime.GOOS == "darwin" {
		opener = "open"
	}
	go func() { _ = exec.Command(opener, path).Run() }()
	return nil
}
