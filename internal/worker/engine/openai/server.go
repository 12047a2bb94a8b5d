package openai

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/worker/engine"
	"github.com/gulmora/gulmora/internal/worker/engine/openai/vllmplugin"
	"github.com/gulmora/gulmora/internal/worker/engine/profile"
)

// server is one process tree, and the connections to it.
type server struct {
	adapter *Engine
	config  Config
	// profile has the chat template and the generation defaults that the process applies.
	profile profile.Profile
	logger  *slog.Logger
	process *process
	// endpoint refuses to dial a port until the server is ready.
	endpoint endpoint
	client
	capacity engine.Capacity
	// link is the server's {directory}. linkError is why that is the version's own directory instead.
	link      string
	linkError error

	// cleanups free the server's port and directories after its exit.
	cleanups  []func()
	closeOnce sync.Once
}

// startServer must be called between gate.beginStart and gate.endStart.
func (e *Engine) startServer(weights *store.Version, isReference bool) (_ *server, err error) {
	config, computed, err := e.computeProfile(weights)
	if err != nil {
		return nil, err
	}
	if err := e.checkpoints.checkVersion(config, weights); err != nil {
		return nil, err
	}
	digest := weights.Manifest().Digest()
	modelName := fmt.Sprintf("gulmora-%s-%08x", digest.Short(), rand.Uint32())
	s := &server{adapter: e, config: config, profile: computed, logger: e.logger.With("model", modelName)}
	defer func() {
		if err != nil {
			s.Close()
		}
	}()
	privateDirectory := s.createPrivateDirectory()
	addressPlaceholder, address, err := s.reserveEndpoint(privateDirectory)
	if err != nil {
		return nil, err
	}
	s.client = client{baseURL: "http://" + s.endpoint.getHost(), model: modelEntry{Name: modelName}, healthPath: config.HealthPath, idleTimeout: config.IdleTimeout}
	linkName := digest.Short()
	if isReference {
		linkName = "reference-" + computed.Digest().Short()
	}
	if s.link, s.linkError = e.links.createLink(linkName, weights.Directory()); s.linkError == nil {
		s.cleanups = append(s.cleanups, func() { e.links.removeLink(s.link) })
	}
	replacer := strings.NewReplacer(directoryPlaceholder, cmp.Or(s.link, weights.Directory()), addressPlaceholder, address, modelPlaceholder, modelName)
	environment := buildEnvironment(expandTemplates(config.Environment, replacer), privateDirectory)
	if config.canSwap() {
		environment = append(environment, "VLLM_SERVER_DEV_MODE=1") // It adds /collective_rpc.
	}
	if isReference {
		environment = append(environment, vllmplugin.ReferenceVariable)
		// vLLM's allocator for sleeps keeps the memory of a freed model, so the device would need room for two.
		config.Command = slices.DeleteFunc(slices.Clone(config.Command), func(argument string) bool { return vllmSleepPattern.FindString(argument) == argument && argument != "" })
	}
	s.process, err = startProcess(e.gate, expandTemplates(config.Command, replacer), environment, s.logger.With("digest", digest))
	return s, err
}

// reserveEndpoint sets s.endpoint, and returns the command's placeholder for it with its value.
func (s *server) reserveEndpoint(privateDirectory string) (placeholder, value string, err error) {
	if s.config.hasPlaceholder(socketPlaceholder) {
		if privateDirectory == "" {
			return "", "", errors.New("cannot create a directory for {socket} in " + os.TempDir())
		}
		path := filepath.Join(privateDirectory, "engine.sock")
		s.endpoint, s.logger = socketEndpoint(path), s.logger.With("socket", path)
		return socketPlaceholder, path, nil
	}
	port, reservation, err := reservePort()
	if err != nil {
		return "", "", err
	}
	s.cleanups = append(s.cleanups, func() { _ = reservation.Close() })
	s.endpoint, s.logger = portEndpoint{port: port}, s.logger.With("port", port)
	return portPlaceholder, strconv.Itoa(port), nil
}

// Close returns when the whole process tree has exited.
func (s *server) Close() {
	s.closeOnce.Do(func() {
		if s.transport != nil {
			s.transport.CloseIdleConnections()
		}
		if s.process != nil {
			s.process.stop(s.config.StopTimeout)
		}
		for _, cleanup := range slices.Backward(s.cleanups) {
			cleanup()
		}
	})
}
