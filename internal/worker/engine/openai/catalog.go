package openai

import (
	"maps"
	"sync/atomic"
)

// Catalog has what releases may select, as it changes while the worker runs. The zero value leaves a Config as it is.
type Catalog struct{ latest atomic.Pointer[Config] }

// GetCurrent returns c with the Commands and AllowedArguments of its Catalog.
func (c Config) GetCurrent() Config {
	if c.Catalog != nil {
		if latest := c.Catalog.latest.Load(); latest != nil {
			c.Commands, c.AllowedArguments = latest.Commands, latest.AllowedArguments
		}
	}
	return c
}

// UpdateCatalog adopts the AllowedArguments of edited, and those of its Commands whose names are new. A known name keeps its
// command, because running engines and their profiles depend on it. After an error nothing has changed. One goroutine may call it.
func (c Config) UpdateCatalog(edited Config) error {
	c = c.GetCurrent()
	if len(edited.Commands) > 0 {
		commands := maps.Clone(edited.Commands)
		maps.Copy(commands, c.Commands)
		c.Commands = commands
	}
	c.AllowedArguments = edited.AllowedArguments
	if err := c.Validate(); err != nil {
		return err
	}
	c.Catalog.latest.Store(&c)
	return nil
}
