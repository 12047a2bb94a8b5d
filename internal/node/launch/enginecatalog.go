package launch

import (
	"bytes"
	"context"
	"log/slog"
	"maps"
	"os"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/node"
	"github.com/gulmora/gulmora/internal/node/fingerprint"
	"github.com/gulmora/gulmora/internal/worker"
	"github.com/gulmora/gulmora/internal/worker/engine/openai"
)

const catalogPollInterval = time.Second

// catalogWatcher gives a running worker the engine commands and allowed arguments that its configuration file gains.
// Only that file can name a program: a release or an operator's credential cannot.
type catalogWatcher struct {
	path string
	// running has a Catalog, if its engine has commands.
	running Config
	logger  *slog.Logger
	process *atomic.Pointer[controlv1.Process]
}

// followSettings describes the process of the worker self, and keeps the engine commands of config current until stop is called.
func followSettings(ctx context.Context, self *node.Node, config *Config, configPath string) (stop func()) {
	process, err := fingerprint.DescribeProcess(self.Incarnation, configPath)
	if err != nil {
		self.Logger.Warn("cannot hash the binary or the settings", "error", err)
	}
	self.Process.Store(process)
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	if config.Worker.Engine.Type == worker.EngineOpenAI {
		config.Worker.Engine.OpenAI.Catalog = new(openai.Catalog)
	}
	watcher := catalogWatcher{path: configPath, running: *config, logger: self.Logger, process: &self.Process}
	watching.Go(func() { watcher.run(ctx) })
	return func() { cancel(); watching.Wait() }
}

// run returns when ctx ends. It applies content that two consecutive reads have returned, because a partly written command may be valid.
func (w catalogWatcher) run(ctx context.Context) {
	var previous, applied []byte
	for backoff.Sleep(ctx, catalogPollInterval) == nil {
		content, _ := os.ReadFile(w.path) // An unreadable file changes nothing.
		if len(content) > 0 && bytes.Equal(content, previous) && !bytes.Equal(content, applied) {
			w.applyContent(content)
			applied = content
		}
		previous = content
	}
}

// applyContent also reports settings that the worker lacks. `node update` would otherwise leave them in the file after the operator has reverted them.
func (w catalogWatcher) applyContent(content []byte) {
	isComplete, err := w.adoptCommands(content)
	hash, _ := fingerprint.HashSettings(content) // adoptCommands has the same error.
	process := proto.CloneOf(w.process.Load())
	if isComplete {
		process.SettingsHash = hash
	}
	process.HasPendingSettings = hash != process.GetSettingsHash()
	w.process.Store(process)
	if err != nil {
		w.logger.Warn("the edited configuration file is ignored", "path", w.path, "error", err)
	} else if process.GetHasPendingSettings() {
		w.logger.Warn("the configuration file has changes that need a restart", "path", w.path)
	}
}

// adoptCommands reports whether the worker then has every setting of content.
func (w catalogWatcher) adoptCommands(content []byte) (isComplete bool, _ error) {
	edited, before := DefaultConfig(), w.running.Worker.Engine.OpenAI.GetCurrent()
	if err := yamlfile.Decode(content, &edited); err != nil || before.Catalog == nil {
		return false, err
	}
	if err := before.UpdateCatalog(edited.Worker.Engine.OpenAI); err != nil {
		return false, err
	}
	current := w.running.Worker
	current.Engine.OpenAI = before.GetCurrent()
	if !reflect.DeepEqual(before, current.Engine.OpenAI) {
		w.logger.Info("engine commands reloaded", "commands", slices.Sorted(maps.Keys(current.Engine.OpenAI.Commands)))
	}
	current.Engine.OpenAI.Catalog = nil
	return reflect.DeepEqual(current, edited.Worker) && w.running.Node.LogLevel == edited.Node.LogLevel, nil
}
