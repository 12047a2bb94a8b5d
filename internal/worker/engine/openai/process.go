package openai

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/gulmora/gulmora/internal/node/subprocess"
)

// process is a server and its descendants.
type process struct {
	*subprocess.Tree
	output *outputRecorder
	gate   *startGate
}

// startProcess must be called between gate.beginStart and gate.endStart.
func startProcess(gate *startGate, arguments, environment []string, logger *slog.Logger) (*process, error) {
	output := &outputRecorder{logger: logger}
	tree, err := gate.startTree(subprocess.TreeOptions{Arguments: arguments, Environment: environment, Output: output})
	if err != nil {
		return nil, fmt.Errorf("start engine: %w", err)
	}
	logger.Info("engine process started", "pid", tree.ProcessID())
	return &process{Tree: tree, output: output, gate: gate}, nil
}

// stop sends SIGTERM, and SIGKILL after timeout. It returns when the whole tree has exited.
func (p *process) stop(timeout time.Duration) {
	p.gate.stopTree(p.Tree, timeout)
}

// describeExit waits for the exit, and never returns nil.
func (p *process) describeExit() error {
	status := p.WaitForExit()
	return p.output.annotateError(errors.New("engine process ended with " + status))
}
