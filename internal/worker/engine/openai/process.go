package openai

import (
	"bytes"
	"fmt"
	"log/slog"

	"github.com/gulmora/gulmora/internal/node/subprocess"
)

// outputTailSize is the number of output bytes that an exit error quotes.
const outputTailSize = 400

// process is a server and its descendants.
type process struct {
	*subprocess.Tree
	output *outputLogger
}

func startProcess(arguments, environment []string, logger *slog.Logger) (*process, error) {
	output := &outputLogger{logger: logger}
	tree, err := subprocess.StartTree(subprocess.TreeOptions{Arguments: arguments, Environment: environment, Output: output})
	if err != nil {
		return nil, fmt.Errorf("start engine: %w", err)
	}
	logger.Info("engine process started", "pid", tree.ProcessID())
	return &process{tree, output}, nil
}

// describeExit waits for the exit, and never returns nil.
func (p *process) describeExit() error {
	status := p.WaitForExit()
	return fmt.Errorf("engine process ended with %s, last output %q", status, bytes.TrimSpace(p.output.tail))
}

// outputLogger logs a process's output at debug level, because servers may
// print prompts, and keeps its end.
type outputLogger struct {
	logger *slog.Logger
	tail   []byte
}

func (o *outputLogger) Write(data []byte) (int, error) {
	o.logger.Debug("engine output", "text", string(data))
	o.tail = append(o.tail, data...)
	o.tail = o.tail[max(0, len(o.tail)-outputTailSize):]
	return len(data), nil
}
