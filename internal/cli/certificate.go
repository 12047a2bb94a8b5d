package cli

import (
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/net/pki"
	"github.com/gulmora/gulmora/internal/provision"
)

func newCertificateCommand() *cobra.Command {
	return cliutil.NewGroup("certificate", "Issue, renew and revoke certificates",
		newCertificateRenewCommand(), newCertificateRotateCommand(), newCertificateOperatorCommand(), newCertificateListCommand(), newCertificateRevokeCommand())
}

func printRenewal(command *cobra.Command, directory, restartAdvice string) error {
	tlsDirectory := filepath.Join(provision.GetNodeDirectory(directory, "NAME"), "tls")
	return printMessage(command, map[string]string{"renewed": tlsDirectory},
		"Issued new certificates. Copy %s to each node. %s", tlsDirectory, restartAdvice)
}

func newCertificateRenewCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "renew",
		Short:   "Issue a new key and certificate for every node of the fleet directory, and for the operator",
		Example: "  gulmora certificate renew",
		Args:    cobra.NoArgs,
		RunE: withFleetDirectory(func(command *cobra.Command, directory string, _ []string) error {
			if err := provision.RenewCertificates(directory); err != nil {
				return err
			}
			return printRenewal(command, directory, "No restart is needed.")
		}),
	}
}

func newCertificateRotateCommand() *cobra.Command {
	var acceptsOutage bool
	command := &cobra.Command{
		Use:   "rotate-ca prepare|switch|finish",
		Short: "Replace the certificate authority, which revokes every old certificate",
		Long: `Replace the certificate authority, which revokes every old certificate.

Run the three steps in order. After each one, copy the new files to every node.`,
		Example:   "  gulmora certificate rotate-ca prepare",
		ValidArgs: []string{string(pki.RotationPrepare), string(pki.RotationSwitch), string(pki.RotationFinish)},
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		RunE: withFleetDirectory(func(command *cobra.Command, directory string, arguments []string) error {
			step := pki.RotationStep(arguments[0])
			if err := provision.CheckRotationStep(directory, step); err != nil {
				return err
			}
			if !acceptsOutage {
				err := withControlClient(func(command *cobra.Command, control *client.Client, _ []string) error {
					return waitForJoinedWorkers(command, control, directory, step)
				})(command, nil)
				// RotationPrepare cuts off no worker, so it needs no control group.
				if err != nil && step != pki.RotationPrepare {
					return err
				}
			}
			if err := provision.RotateAuthority(directory, step); err != nil {
				return err
			}
			if step == pki.RotationFinish {
				return printRenewal(command, directory, "Then restart the nodes, to close the connections that old certificates opened.")
			}
			return printRenewal(command, directory, "This step needs no restart.")
		}),
	}
	command.Flags().BoolVar(&acceptsOutage, acceptOutageFlag, false, "do not wait for the workers that joined with a token, which must then join again")
	return command
}
