package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/provision"
)

// membershipCommands builds the subcommands that `site` and `node` share.
type membershipCommands[Name ~string] struct {
	noun        string
	exampleName Name
	complete    cobra.CompletionFunc
	setDrained  func(*client.Client, context.Context, Name, bool) error
	remove      func(*client.Client, context.Context, Name) error
	getName     func(provision.Node) Name
}

func (m membershipCommands[Name]) newCommand(verb, short string, run func(*cobra.Command, *client.Client, []string) error) *cobra.Command {
	return &cobra.Command{
		Use:               verb + " " + strings.ToUpper(m.noun),
		Short:             short,
		Example:           fmt.Sprintf("  gulmora %s %s %s", m.noun, verb, m.exampleName),
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: m.complete,
		RunE:              withControlClient(run),
	}
}

func (m membershipCommands[Name]) newDrainCommand(verb string, drained bool, short string) *cobra.Command {
	return m.newCommand(verb, short, func(command *cobra.Command, client *client.Client, arguments []string) error {
		name := Name(arguments[0])
		if err := m.setDrained(client, command.Context(), name, drained); err != nil {
			return err
		}
		return printMessage(command, map[string]any{m.noun: name, "drained": drained}, "The %s %s is %sed.", m.noun, name, verb)
	})
}

func (m membershipCommands[Name]) newRemoveCommand(short string) *cobra.Command {
	return m.newCommand("remove", short, func(command *cobra.Command, client *client.Client, arguments []string) error {
		name := Name(arguments[0])
		if err := m.remove(client, command.Context(), name); err != nil {
			return err
		}
		err := updateFleetNodes(command, func(nodes []provision.Node) []provision.Node {
			return slices.DeleteFunc(nodes, func(entry provision.Node) bool { return m.getName(entry) == name })
		})
		if err != nil && !errors.Is(err, errNoFleetDirectory) {
			return fmt.Errorf("the %s %s is unregistered, but the fleet directory still lists it: %w", m.noun, name, err)
		}
		return printMessage(command, map[string]any{m.noun: name, "removed": true}, "The %s %s is removed.", m.noun, name)
	})
}
