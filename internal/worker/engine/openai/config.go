package openai

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/gulmora/gulmora/internal/model/release"
	"github.com/gulmora/gulmora/internal/worker/engine/openai/vllmplugin"
)

// Placeholders in Config.Command and Config.Environment.
const (
	directoryPlaceholder = "{directory}"
	portPlaceholder      = "{port}"
	socketPlaceholder    = "{socket}"
	modelPlaceholder     = "{model}"
)

// placeholderPattern matches {name}, but not a shell's ${name}.
var placeholderPattern = regexp.MustCompile(`(?:^|[^$])(\{\w+\})`)

// Config describes the server process of one version.
type Config struct {
	// Command is the program and its arguments; no shell interprets them.
	// {directory} becomes the version's directory, {port} a free loopback port,
	// {socket} the path of a private Unix socket in place of a port, and {model} the name
	// under which the server must list the model.
	Command []string `yaml:"command,omitempty"`
	// Commands are the alternatives to Command that a release may select by name.
	Commands map[string][]string `yaml:"commands,omitempty"`
	// AllowedArguments are those that a release may append to a command.
	AllowedArguments release.Allowlist `yaml:"allowed_arguments,omitempty"`
	// Catalog, unless nil, replaces Commands and AllowedArguments once it has been updated.
	Catalog *Catalog `yaml:"-"`
	// Environment holds NAME=value entries, with the same placeholders, that are
	// added to the worker's environment.
	Environment []string `yaml:"environment,omitempty"`
	// HealthPath returns status 200 once the model is loaded.
	HealthPath string `yaml:"health_path"`
	// StartTimeout bounds the time until HealthPath succeeds.
	StartTimeout time.Duration `yaml:"start_timeout"`
	// IdleTimeout bounds the wait for a stream's next line.
	IdleTimeout time.Duration `yaml:"idle_timeout"`
	// StopTimeout is the time between SIGTERM and SIGKILL.
	StopTimeout time.Duration `yaml:"stop_timeout"`
}

// DefaultConfig returns the defaults of every key but Command.
func DefaultConfig() Config {
	return Config{HealthPath: "/health", StartTimeout: 15 * time.Minute, IdleTimeout: 30 * time.Minute, StopTimeout: 10 * time.Second}
}

// Validate reports the first invalid key.
func (c Config) Validate() error {
	if err := c.validateCommand(); err != nil {
		return err
	}
	for name, command := range c.Commands {
		if err := (Config{Command: command, Environment: c.Environment}).validateCommand(); err != nil {
			return fmt.Errorf("commands: %s: %w", name, err)
		}
	}
	if err := c.AllowedArguments.Validate(); err != nil {
		return fmt.Errorf("allowed_arguments: %w", err)
	}
	for _, entry := range c.Environment {
		if !strings.Contains(entry, "=") {
			return fmt.Errorf("environment entry %q must have the form NAME=value", entry)
		}
	}
	switch {
	case !strings.HasPrefix(c.HealthPath, "/"):
		return fmt.Errorf("health_path %q must start with /", c.HealthPath)
	case min(c.StartTimeout, c.IdleTimeout, c.StopTimeout) <= 0:
		return fmt.Errorf("start_timeout %v, idle_timeout %v and stop_timeout %v must be positive", c.StartTimeout, c.IdleTimeout, c.StopTimeout)
	}
	return nil
}

func (c Config) validateCommand() error {
	if len(c.Command) == 0 {
		return errors.New("command is required")
	}
	known := []string{directoryPlaceholder, portPlaceholder, socketPlaceholder, modelPlaceholder}
	for _, match := range placeholderPattern.FindAllStringSubmatch(c.joinTemplates(), -1) {
		if !slices.Contains(known, match[1]) {
			return fmt.Errorf("command has the unknown placeholder %s, expected one of %v", match[1], known)
		}
	}
	if !c.hasPlaceholder(directoryPlaceholder) || c.hasPlaceholder(portPlaceholder) == c.hasPlaceholder(socketPlaceholder) {
		return fmt.Errorf("command or environment must contain %s, and either %s or %s", directoryPlaceholder, portPlaceholder, socketPlaceholder)
	}
	if c.canSwap() && !c.hasPlaceholder(socketPlaceholder) {
		return fmt.Errorf("a command with %s must listen on --uds %s, because vLLM's control endpoints have no authentication", vllmplugin.SwapExtension, socketPlaceholder)
	}
	return nil
}

func (c Config) canSwap() bool { return strings.Contains(c.joinTemplates(), vllmplugin.SwapExtension) }

// applyRelease returns c with the Command that settings select and extend.
func (c Config) applyRelease(settings release.Release) (Config, error) {
	if c = c.GetCurrent(); settings.Engine != "" {
		if c.Command = c.Commands[settings.Engine]; c.Command == nil {
			return Config{}, fmt.Errorf("%s: engine %s is not among the worker's commands %v", release.FileName, settings.Engine, slices.Sorted(maps.Keys(c.Commands)))
		}
	}
	if err := c.AllowedArguments.CheckArguments(settings.Arguments); err != nil {
		return Config{}, fmt.Errorf("%s: %w", release.FileName, err)
	}
	c.Command = slices.Concat(c.Command, []string(settings.Arguments))
	if c.canSwap() {
		return c, c.validateCommand()
	}
	return c, nil
}

func (c Config) joinTemplates() string {
	return strings.Join(slices.Concat(c.Command, c.Environment), " ")
}

func (c Config) hasPlaceholder(placeholder string) bool {
	return strings.Contains(c.joinTemplates(), placeholder)
}

func expandTemplates(templates []string, replacer *strings.Replacer) []string {
	expanded := make([]string, len(templates))
	for index, template := range templates {
		expanded[index] = replacer.Replace(template)
	}
	return expanded
}
