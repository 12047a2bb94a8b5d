package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/gulmora/gulmora/internal/lab/fault"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

// Action is a subcommand of `lab fault`.
type Action string

// The actions. ActionHeal takes no target.
const (
	ActionKill      Action = "kill"
	ActionStart     Action = "start"
	ActionPause     Action = "pause"
	ActionResume    Action = "resume"
	ActionPartition Action = "partition"
	ActionHeal      Action = "heal"
)

var (
	kindInjectedBy = map[Action]fault.Kind{ActionKill: fault.Crash, ActionPause: fault.Pause, ActionPartition: fault.Partition}
	kindRemovedBy  = map[Action]fault.Kind{
		ActionStart: fault.Crash, ActionResume: fault.Pause, ActionHeal: fault.Partition,
		ActionKill: fault.Pause, // A node that was killed while paused starts unpaused.
	}
)

// ApplyAction performs one `lab fault` command on a node or site.
func (c *Cluster) ApplyAction(action Action, target string) (err error) {
	injectedKind, injects := kindInjectedBy[action]
	removedKind, removes := kindRemovedBy[action]
	if !injects && !removes {
		return fmt.Errorf("unknown fault action %q", action)
	}
	nodes := c.File.Nodes
	if action != ActionHeal {
		if nodes, err = c.FindNodes(target); err != nil {
			return err
		}
	}
	if action == ActionPartition && string(nodes[0].Site) != target {
		return fmt.Errorf("partition takes a site, and %s is a node of %s", target, nodes[0].Site)
	}
	if injects {
		if _, err := c.InjectFault(fault.Spec{Kind: injectedKind}, nodes); err != nil {
			return err
		}
	}
	return c.removeFaults(nodes, func(active *Injection) bool { return active.Spec.Kind == removedKind })
}

// serveActions accepts actions on a Unix socket that only this user can reach.
// The socket is not in the lab's directory, whose path may exceed the 104-byte
// limit of a socket address.
func (c *Cluster) serveActions() error {
	directory, err := os.MkdirTemp("", "gulmora-lab")
	if err != nil {
		return err
	}
	c.cleanups = append(c.cleanups, func() error { return os.RemoveAll(directory) })
	c.File.LabSocket = filepath.Join(directory, "fault.sock")
	listener, err := net.Listen("unix", c.File.LabSocket)
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("POST /{action}", func(writer http.ResponseWriter, request *http.Request) {
		if err := c.ApplyAction(Action(request.PathValue("action")), request.FormValue("target")); err != nil {
			http.Error(writer, err.Error(), http.StatusUnprocessableEntity)
		}
	})
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
	c.cleanups = append(c.cleanups, func() error { return server.Shutdown(context.Background()) })
	go func() { _ = server.Serve(listener) }()
	return nil
}

// SendAction asks the supervisor of a running lab to call ApplyAction.
func SendAction(ctx context.Context, file *clusterfile.File, action Action, target string) error {
	if file.LabSocket == "" {
		return errors.New("the cluster was not started by `gulmora lab up`, so it accepts no faults")
	}
	client := &http.Client{Transport: &http.Transport{
		DisableKeepAlives: true,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return (&net.Dialer{}).DialContext(ctx, "unix", file.LabSocket)
		},
	}}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, fmt.Sprintf("http://lab/%s?target=%s", action, url.QueryEscape(target)), nil)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return fmt.Errorf("the lab is not running; start it with `gulmora lab up`: %w", errors.Unwrap(err))
	}
	defer response.Body.Close()
	message, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = errors.New(strings.TrimSpace(string(message)))
	}
	return err
}
