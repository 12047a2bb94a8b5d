package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/apikey"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/provision"
)

func newKeyCommand() *cobra.Command {
	return cliutil.NewGroup("key", "Manage clients' API keys", newKeyCreateCommand(), newKeyListCommand(), newKeyRevokeCommand(), newKeyImportCommand())
}

// changeKeys applies change. If the control group has no keys yet, it imports the fleet directory's key file first.
func changeKeys(command *cobra.Command, control *client.Client, change *controlv1.Command) error {
	access, err := control.GetAccess(command.Context())
	if err == nil && access.GetApiKeys() == nil {
		err = withFleetDirectory(func(command *cobra.Command, directory string, _ []string) error {
			return provision.ImportKeyFile(directory, func(keys []apikey.Key) error { return importKeys(command, control, keys) })
		})(command, nil)
	}
	if err != nil && !errors.Is(err, errNoFleetDirectory) {
		return err
	}
	return executeChange(command, control, change)
}

func importKeys(command *cobra.Command, control *client.Client, keys []apikey.Key) error {
	operation := &controlv1.ImportKeys{Keys: apikey.EncodeKeys(keys...)}
	return executeChange(command, control, &controlv1.Command{Operation: &controlv1.Command_ImportKeys{ImportKeys: operation}})
}

func newKeyCreateCommand() *cobra.Command {
	var options apikey.Key
	command := &cobra.Command{
		Use:     "create NAME",
		Short:   "Create an API key and print its secret, which is not stored",
		Example: "  gulmora key create mobile-app --rate 500 --client-ids\n  gulmora key create batch --priority low --max-streams 2000\n  gulmora key create bank --region eu",
		Args:    cobra.ExactArgs(1),
		PreRunE: func(command *cobra.Command, _ []string) error {
			if command.Flags().Changed("region") && options.Region == "" {
				return cliutil.NewUsageError("--region is empty, expected the region of a site")
			}
			if options.Burst > 0 && options.RequestsPerSecond == 0 {
				return cliutil.NewUsageError("--burst %d limits nothing without --rate", options.Burst)
			}
			if options.MaxStreamCount < 0 {
				return cliutil.NewUsageError("--max-streams is %d, expected 0 or more", options.MaxStreamCount)
			}
			return nil
		},
		RunE: withControlClient(func(command *cobra.Command, control *client.Client, arguments []string) error {
			secret, generated := apikey.GenerateForRegion(arguments[0], options.Region)
			options.Name, options.SHA256 = generated.Name, generated.SHA256
			if err := changeKeys(command, control, &controlv1.Command{Operation: &controlv1.Command_CreateKey{CreateKey: apikey.EncodeKeys(options)[0]}}); err != nil {
				return err
			}
			return printMessage(command, map[string]string{"name": options.Name, "api_key": secret}, "%s", secret)
		}),
	}
	command.Flags().Float64Var(&options.RequestsPerSecond, "rate", 0, "limit in requests per second at each router (default unlimited)")
	command.Flags().IntVar(&options.Burst, "burst", 0, "requests that may arrive at once (default one second at --rate)")
	command.Flags().TextVar(&options.Priority, "priority", core.PriorityNormal, "`level` under overload: low, normal or high; low uses only idle capacity")
	command.Flags().IntVar(&options.MaxStreamCount, "max-streams", 0, "limit on open requests at each router (default unlimited)")
	command.Flags().TextVar(&options.Region, "region", core.RegionName(""), "`name` of the only region whose sites process the key's requests (default any site)")
	command.Flags().BoolVar(&options.ClientIDs, "client-ids", false, "require each request to name its end user, in Gulmora-Client-Id or the body's safety_identifier or user")
	return command
}

// listKeys returns the control group's keys, or those of the fleet directory's key file until they are imported.
func listKeys(command *cobra.Command, control *client.Client) (keys []apikey.Key, err error) {
	access, err := control.GetAccess(command.Context())
	if err != nil || access.GetApiKeys() != nil {
		return apikey.DecodeKeys(access.GetApiKeys().GetKeys()), err
	}
	err = withFleetDirectory(func(_ *cobra.Command, directory string, _ []string) (err error) {
		keys, err = apikey.Load(provision.GetKeyFilePath(directory))
		return err
	})(command, nil)
	if err != nil {
		return nil, fmt.Errorf("the keys are in the routers' key files until `gulmora key import`: %w", err)
	}
	return keys, nil
}

func newKeyListCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List API keys",
		Example: "  gulmora key list",
		Args:    cobra.NoArgs,
		RunE: withControlClient(func(command *cobra.Command, control *client.Client, _ []string) error {
			keys, err := listKeys(command, control)
			if err != nil {
				return err
			}
			return cliutil.PrintResult(command, map[string]any{"keys": keys}, func(output io.Writer) error {
				var rows [][]string
				for _, key := range keys {
					rows = append(rows, []string{
						key.Name, key.SHA256.Short(), formatLimit(key.RequestsPerSecond), strconv.FormatBool(key.ClientIDs),
						key.Priority.String(), formatLimit(float64(key.MaxStreamCount)), string(cmp.Or(key.Region, "any")),
					})
				}
				return cliutil.PrintTable(output, []string{"NAME", "SHA256", "REQUESTS/S", "CLIENT IDS", "PRIORITY", "MAX STREAMS", "REGION"}, rows)
			})
		}),
	}
}

func formatLimit(limit float64) string {
	if limit == 0 {
		return "unlimited"
	}
	return strconv.FormatFloat(limit, 'f', -1, 64)
}

func newKeyRevokeCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "revoke NAME",
		Short:   "Revoke an API key",
		Example: "  gulmora key revoke mobile-app",
		Args:    cobra.ExactArgs(1),
		RunE: withControlClient(func(command *cobra.Command, control *client.Client, arguments []string) error {
			revoke := &controlv1.RevokeKey{Name: arguments[0]}
			if err := changeKeys(command, control, &controlv1.Command{Operation: &controlv1.Command_RevokeKey{RevokeKey: revoke}}); err != nil {
				return fmt.Errorf("revoke API key: %w", err)
			}
			return printMessage(command, map[string]string{"revoked": arguments[0]}, "Revoked %s.", arguments[0])
		}),
	}
}

func newKeyImportCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "import FILE...",
		Short:   "Add the keys of key files, except revoked ones. Routers then ignore their own key files",
		Example: "  gulmora key import fleet/api-keys.yaml",
		Args:    cobra.MinimumNArgs(1),
		RunE: withControlClient(func(command *cobra.Command, control *client.Client, paths []string) error {
			var imported []apikey.Key
			for _, path := range paths {
				keys, err := apikey.Load(path)
				if err != nil {
					return err
				}
				imported = append(imported, keys...)
			}
			if err := importKeys(command, control, imported); err != nil {
				return err
			}
			keys, err := listKeys(command, control)
			if err != nil {
				return err
			}
			return printMessage(command, map[string]any{"keys": keys}, "The control group has %d API keys.", len(keys))
		}),
	}
}
