package cli

import (
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/core/apikey"
	"github.com/gulmora/gulmora/internal/provision"
)

const installKeysHint = "Copy nodes/NAME/api-keys.yaml to each router. No restart is needed."

func newKeyCommand() *cobra.Command {
	return cliutil.NewGroup("key", "Manage clients' API keys in the fleet directory", newKeyCreateCommand(), newKeyListCommand(), newKeyRevokeCommand())
}

func newKeyCreateCommand() *cobra.Command {
	var limits apikey.Key
	command := &cobra.Command{
		Use:     "create NAME",
		Short:   "Create an API key and print its secret, which is not stored",
		Example: "  gulmora key create mobile-app --rate 500",
		Args:    cobra.ExactArgs(1),
		RunE: withFleetDirectory(func(command *cobra.Command, directory string, arguments []string) error {
			secret, key := apikey.Generate(arguments[0])
			key.RequestsPerSecond, key.Burst, key.ClientIDs = limits.RequestsPerSecond, limits.Burst, limits.ClientIDs
			if err := provision.AddAPIKey(directory, key); err != nil {
				return err
			}
			command.PrintErrln(installKeysHint)
			return printMessage(command, map[string]string{"name": key.Name, "api_key": secret}, "%s", secret)
		}),
	}
	command.Flags().Float64Var(&limits.RequestsPerSecond, "rate", 0, "limit in requests per second at each router (default unlimited)")
	command.Flags().IntVar(&limits.Burst, "burst", 0, "requests that may arrive at once (default one second at --rate)")
	command.Flags().BoolVar(&limits.ClientIDs, "client-ids", false, "require a Gulmora-Client-Id header, so that rollouts can move end users in waves")
	return command
}

func newKeyListCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List API keys",
		Example: "  gulmora key list",
		Args:    cobra.NoArgs,
		RunE: withFleetDirectory(func(command *cobra.Command, directory string, _ []string) error {
			keys, err := provision.ListAPIKeys(directory)
			if err != nil {
				return err
			}
			return cliutil.PrintResult(command, map[string]any{"keys": keys}, func(output io.Writer) error {
				var rows [][]string
				for _, key := range keys {
					rate := "unlimited"
					if key.RequestsPerSecond > 0 {
						rate = strconv.FormatFloat(key.RequestsPerSecond, 'f', -1, 64)
					}
					rows = append(rows, []string{key.Name, key.SHA256.Short(), rate})
				}
				return cliutil.PrintTable(output, []string{"NAME", "SHA256", "REQUESTS/S"}, rows)
			})
		}),
	}
}

func newKeyRevokeCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "revoke NAME",
		Short:   "Revoke an API key",
		Example: "  gulmora key revoke mobile-app",
		Args:    cobra.ExactArgs(1),
		RunE: withFleetDirectory(func(command *cobra.Command, directory string, arguments []string) error {
			if err := provision.RevokeAPIKey(directory, arguments[0]); err != nil {
				return fmt.Errorf("revoke API key: %w", err)
			}
			return printMessage(command, map[string]string{"revoked": arguments[0]}, "Revoked %s. %s", arguments[0], installKeysHint)
		}),
	}
}
