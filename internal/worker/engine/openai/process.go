package openai

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/node/subprocess"
	"github.com/gulmora/gulmora/internal/worker/engine/openai/vllmplugin"
)

// process is a server and its descendants.
type process struct {
	*subprocess.Tree
	output *outputRecorder
	gate   *startGate
	// directory is private to the process. It is empty if none could be created.
	directory string
	stopOnce  sync.Once
}

// startProcess must be called between gate.beginStart and gate.endStart.
func startProcess(gate *startGate, arguments, environment []string, logger *slog.Logger) (*process, error) {
	directory, err := os.MkdirTemp("", "gulmora-engine-")
	if err == nil {
		err = vllmplugin.Install(directory)
	}
	if err != nil {
		logger.Warn("the engine starts without the vLLM plugin", "error", err)
	}
	output := &outputRecorder{logger: logger}
	tree, err := gate.startTree(subprocess.TreeOptions{Arguments: arguments, Environment: buildEnvironment(environment, directory), Output: output})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("start engine: %w", err), os.RemoveAll(directory))
	}
	logger.Info("engine process started", "pid", tree.ProcessID())
	return &process{Tree: tree, output: output, gate: gate, directory: directory}, nil
}

// stop sends SIGTERM, and SIGKILL after timeout. It returns when the whole tree has exited.
func (p *process) stop(timeout time.Duration) {
	p.stopOnce.Do(func() {
		p.gate.stopTree(p.Tree, timeout)
		_ = os.RemoveAll(p.directory) // It holds a few kilobytes.
	})
}

// describeExit waits for the exit, and never returns nil.
func (p *process) describeExit() error {
	status := p.WaitForExit()
	return p.output.annotateError(errors.New("engine process ended with " + status))
}
