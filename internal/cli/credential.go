package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/net/pki"
	"github.com/gulmora/gulmora/internal/provision"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

// optionalControlTimeout is short, because the authority's holder must be able to issue certificates without a control group.
const optionalControlTimeout = 5 * time.Second

var errRoleConflict = errors.New("the name has a valid credential with another role")

// recordCredential logs that credential is about to be issued, and sets its generation.
func recordCredential(ctx context.Context, control *client.Client, credential *controlv1.Credential) error {
	access, err := control.GetAccess(ctx)
	if err != nil {
		return err
	}
	existing := controlapi.FindCredential(access, credential.GetName())
	if role := existing.GetRole(); role != "" && role != credential.GetRole() {
		return fmt.Errorf("%w: pass --role %s, or run `gulmora certificate revoke %s` first", errRoleConflict, role, credential.GetName())
	}
	credential.Generation = existing.GetGeneration()
	_, err = control.Execute(ctx, &controlv1.Command{Operation: &controlv1.Command_IssueCredential{IssueCredential: credential}})
	return err
}

func parseOperatorRole(name string) (core.Role, error) {
	roles := core.ListViewerRoles()
	index := slices.IndexFunc(roles, func(role core.Role) bool { return strings.EqualFold(role.GetDisplayName(), name) })
	if index < 0 {
		return "", cliutil.NewUsageError("--role is %q, expected viewer, releaser or admin", name)
	}
	return roles[index], nil
}

// selectDefaultRole returns the least privileged role, unless outputDirectory holds the credential with which fleetDirectory's commands run.
func selectDefaultRole(fleetDirectory, outputDirectory string) core.Role {
	if provision.IsOperatorDirectory(fleetDirectory, outputDirectory) {
		return core.RoleOperator
	}
	return core.RoleViewer
}

func newCertificateOperatorCommand() *cobra.Command {
	var roleName string
	command := &cobra.Command{
		Use:   "operator NAME DIR",
		Short: "Write a personal operator credential, whose name `gulmora audit` shows",
		Long: `Write a personal operator credential.

Earlier credentials with the same name stay valid until "certificate revoke".`,
		Example: "  gulmora certificate operator alice ./alice --role releaser\n  gulmora status --cluster alice/cluster.json",
		Args:    cobra.ExactArgs(2),
		RunE: withFleetDirectory(func(command *cobra.Command, fleetDirectory string, arguments []string) error {
			role, err := parseOperatorRole(cmp.Or(roleName, selectDefaultRole(fleetDirectory, arguments[1]).GetDisplayName()))
			if err != nil {
				return err
			}
			if err := core.ValidateName(arguments[0]); err != nil {
				return cliutil.NewUsageError("%w", err)
			}
			return issueOperator(command, pki.Identity{Name: core.NodeName(arguments[0]), Role: role}, arguments[1])
		}),
	}
	command.Flags().StringVar(&roleName, "role", "", "viewer (read), releaser (also push, roll out and undo) or admin (default viewer, or admin for the fleet directory's own credential)")
	_ = command.RegisterFlagCompletionFunc("role", cobra.FixedCompletions([]string{"viewer", "releaser", "admin"}, cobra.ShellCompDirectiveNoFileComp))
	return command
}

func issueOperator(command *cobra.Command, identity pki.Identity, outputDirectory string) error {
	cluster, err := cliutil.LoadCluster(command)
	if err != nil {
		return err
	}
	record := &controlv1.Credential{Name: string(identity.Name), Role: identity.Role.GetDisplayName()}
	err = withControlClient(func(command *cobra.Command, control *client.Client, _ []string) error {
		ctx, cancel := context.WithTimeout(command.Context(), optionalControlTimeout)
		defer cancel()
		return recordCredential(ctx, control, record)
	})(command, nil)
	if errors.Is(err, errRoleConflict) {
		return err
	}
	if err != nil {
		command.PrintErrf("The control group has no record of this credential, so it will be refused if the name %s was ever revoked: %v\n", identity.Name, err)
	}
	identity.Generation = record.GetGeneration()
	if err := provision.IssueOperator(cluster, identity, outputDirectory); err != nil {
		return err
	}
	path := filepath.Join(outputDirectory, clusterfile.Name)
	return printMessage(command, map[string]string{"cluster": path, "role": record.GetRole()}, "Wrote %s and its credential, which has the %s role.", path, record.GetRole())
}

// credentialRow is one entry of `certificate list`.
type credentialRow struct {
	Name      string `json:"name"`
	Role      string `json:"role,omitempty"`
	IsRevoked bool   `json:"revoked"`
	Site      string `json:"site,omitempty"`
	Expiry    string `json:"expiry,omitempty"`
}

func newCertificateListCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List operator credentials and join tokens",
		Example: "  gulmora certificate list",
		Args:    cobra.NoArgs,
		RunE: withControlClient(func(command *cobra.Command, control *client.Client, _ []string) error {
			access, err := control.GetAccess(command.Context())
			if err != nil {
				return err
			}
			values, rows := []credentialRow{}, [][]string{}
			for _, credential := range access.GetCredentials() {
				if strings.HasPrefix(credential.GetName(), core.NodeCredentialPrefix) {
					continue
				}
				row := credentialRow{Name: credential.GetName(), Role: credential.GetRole(), IsRevoked: credential.GetRole() == "", Site: credential.GetSite()}
				if credential.GetExpiry() != nil {
					row.Expiry = credential.GetExpiry().AsTime().Format(time.RFC3339)
				}
				values, rows = append(values, row), append(rows, []string{row.Name, cmp.Or(row.Role, "(revoked)"), cmp.Or(row.Site, "-"), cmp.Or(row.Expiry, "-")})
			}
			return cliutil.PrintResult(command, map[string]any{"credentials": values}, func(output io.Writer) error {
				return cliutil.PrintTable(output, []string{"NAME", "ROLE", "SITE", "EXPIRES"}, rows)
			})
		}),
	}
}

func newCertificateRevokeCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "revoke NAME",
		Short:   "Revoke every operator credential or join token issued so far with a name",
		Example: "  gulmora certificate revoke alice",
		Args:    cobra.ExactArgs(1),
		RunE: withControlClient(func(command *cobra.Command, control *client.Client, arguments []string) error {
			access, err := control.GetAccess(command.Context())
			if err != nil {
				return err
			}
			name := arguments[0]
			isUnlisted := controlapi.FindCredential(access, name) == nil
			// The credential that `init` issues has no record, and a node may have its name.
			if isUnlisted && name != string(core.RoleOperator) {
				if err := checkNotNode(command.Context(), control, name); err != nil {
					return err
				}
			}
			revoke := &controlv1.RevokeCredential{Name: name}
			if err := executeChange(command, control, &controlv1.Command{Operation: &controlv1.Command_RevokeCredential{RevokeCredential: revoke}}); err != nil {
				return err
			}
			if isUnlisted {
				command.PrintErrf("`gulmora certificate list` had no entry named %s. Check the spelling, unless the credential was issued without a record.\n", name)
			}
			return printMessage(command, map[string]string{"revoked": name}, "Revoked %s.", name)
		}),
	}
}

// checkNotNode refuses a revocation that would succeed, and leave the node's certificate valid.
func checkNotNode(ctx context.Context, control *client.Client, name string) error {
	desired, err := control.GetLatestDesiredState(ctx)
	if member := controlapi.FindMember(desired.GetRegistry(), name); member != nil {
		return fmt.Errorf("%s is a %s, and a node's certificate cannot be revoked alone: run `gulmora node remove %[1]s`, which revokes it", name, member.GetRole())
	}
	return err
}
