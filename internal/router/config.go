package router

import (
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/apikey"
	"github.com/gulmora/gulmora/internal/router/clientapi"
	"github.com/gulmora/gulmora/internal/router/dispatch"
	"github.com/gulmora/gulmora/internal/router/usage"
)

// Config is the router section of a node's configuration file.
type Config struct {
	// ClientListen is the host:port of the client API.
	ClientListen string `yaml:"client_listen"`
	// APIKeysFile is the path of a key file, which applies only until the control group has the keys.
	APIKeysFile string `yaml:"api_keys_file"`
	// ClientTLS turns on TLS for the client API.
	ClientTLS ClientTLS `yaml:"client_tls,omitempty"`
	// AllowPlaintext permits a ClientListen other than loopback without ClientTLS.
	// It saves CPU and memory (journal/stream-writing.md), and is off because API
	// keys and prompts would cross the network unencrypted. Turn it on behind a
	// proxy that terminates TLS, on a trusted network.
	AllowPlaintext bool `yaml:"allow_plaintext,omitempty"`
	// ModelName is the model name that clients request.
	ModelName string `yaml:"model_name"`
	// WithdrawalDelay is how long new requests are still served after a shutdown signal, while /readyz fails.
	WithdrawalDelay time.Duration `yaml:"withdrawal_delay"`
	// ShutdownTimeout is how long open streams may run after WithdrawalDelay.
	ShutdownTimeout time.Duration    `yaml:"shutdown_timeout"`
	Limits          clientapi.Limits `yaml:"limits"`
	Routing         dispatch.Config  `yaml:"routing"`
	UsageLog        usage.LogConfig  `yaml:"usage_log"`
}

// ClientTLS holds the paths of two PEM files. Changes apply without a restart.
type ClientTLS struct {
	Certificate string `yaml:"certificate,omitempty"`
	Key         string `yaml:"key,omitempty"`
}

// Dependencies replace parts of a router's environment. The zero value is production.
type Dependencies struct {
	// ClientListener replaces Config.ClientListen. Run closes it.
	ClientListener net.Listener
}

// DefaultConfig returns the defaults. ClientListen has none.
func DefaultConfig() Config {
	return Config{
		APIKeysFile:     apikey.FileName,
		ModelName:       "gulmora",
		WithdrawalDelay: 8 * time.Second,
		ShutdownTimeout: 100 * time.Second,
		Limits:          clientapi.DefaultLimits(),
		Routing:         dispatch.DefaultConfig(),
		UsageLog:        usage.DefaultLogConfig(),
	}
}

// ResolvePaths makes the relative paths read from the file at filePath absolute.
func (c *Config) ResolvePaths(filePath string) error {
	return core.ResolvePaths(filePath, &c.APIKeysFile, &c.ClientTLS.Certificate, &c.ClientTLS.Key, &c.UsageLog.File)
}

// Validate reports the first invalid key.
func (c Config) Validate() error {
	if err := core.ValidateAddress(c.ClientListen); err != nil {
		return fmt.Errorf("client_listen: %w", err)
	}
	switch {
	case (c.ClientTLS.Certificate == "") != (c.ClientTLS.Key == ""):
		return errors.New("client_tls needs both certificate and key")
	case c.ClientTLS.Certificate == "" && !c.AllowPlaintext && !isLoopbackAddress(c.ClientListen):
		return fmt.Errorf("client_listen %q is not a loopback address: set client_tls, or allow_plaintext to accept API keys unencrypted", c.ClientListen)
	case c.ModelName == "":
		return errors.New("model_name must not be empty")
	case min(c.WithdrawalDelay, c.ShutdownTimeout) < 0:
		return fmt.Errorf("withdrawal_delay %v and shutdown_timeout %v must not be negative", c.WithdrawalDelay, c.ShutdownTimeout)
	}
	if err := c.Limits.Validate(); err != nil {
		return fmt.Errorf("limits: %w", err)
	}
	if err := c.UsageLog.Validate(); err != nil {
		return fmt.Errorf("usage_log: %w", err)
	}
	if err := c.Routing.Validate(); err != nil {
		return fmt.Errorf("routing: %w", err)
	}
	return nil
}

func isLoopbackAddress(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}
