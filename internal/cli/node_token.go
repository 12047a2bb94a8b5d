package cli

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/net/pki"
	"github.com/gulmora/gulmora/internal/provision"
)

// tokenRequest is the flags of `node token`.
type tokenRequest struct {
	site, role             string
	lifetime               time.Duration
	isPermanent, isNewSite bool
}

func newNodeTokenCommand() *cobra.Command {
	var request tokenRequest
	command := &cobra.Command{
		Use:     "token --site SITE",
		Short:   "Print a token with which machines join a site as workers, or as routers",
		Example: "  gulmora node token --site eu-west --ttl 2h > eu-west.token\n  gulmora node token --site tokyo --new-site --role router --until-revoked",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			identity, err := request.buildIdentity()
			if err != nil {
				return err
			}
			return withControlClient(func(command *cobra.Command, control *client.Client, _ []string) error {
				return request.printToken(command, control, identity)
			})(command, nil)
		},
	}
	flags := command.Flags()
	flags.StringVar(&request.site, "site", "", "the site that the nodes join")
	flags.StringVar(&request.role, "role", string(core.RoleWorker), "the role of the nodes: worker or router")
	flags.DurationVar(&request.lifetime, "ttl", time.Hour, "how long the token is valid")
	flags.BoolVar(&request.isPermanent, "until-revoked", false, "keep the token valid until it is revoked, or the authority is replaced")
	flags.BoolVar(&request.isNewSite, "new-site", false, "accept a site that has no node yet")
	command.MarkFlagsMutuallyExclusive("ttl", "until-revoked")
	_ = command.MarkFlagRequired("site")
	_ = command.RegisterFlagCompletionFunc("site", completeNames((*controlv1.Status).GetSites))
	return command
}

func (r tokenRequest) buildIdentity() (pki.Identity, error) {
	roles := []core.Role{core.RoleJoiner, core.RoleRouterJoiner}
	index := slices.IndexFunc(roles, func(role core.Role) bool { return strings.EqualFold(string(role.GetJoiningRole()), r.role) })
	switch err := core.ValidateName(r.site); {
	case err != nil:
		return pki.Identity{}, cliutil.NewUsageError("--site: %v", err)
	case index < 0:
		return pki.Identity{}, cliutil.NewUsageError("--role is %q, expected worker or router", r.role)
	case r.lifetime < time.Second || r.lifetime > pki.CertificateLifetime:
		return pki.Identity{}, cliutil.NewUsageError("--ttl is %v, expected 1s to %v", r.lifetime, pki.CertificateLifetime)
	}
	return pki.Identity{Name: core.NodeName("join-" + strings.ToLower(rand.Text()[:10])), Role: roles[index], Site: core.SiteName(r.site)}, nil
}

func (r tokenRequest) printToken(command *cobra.Command, control *client.Client, identity pki.Identity) error {
	ctx, role := command.Context(), identity.Role.GetJoiningRole()
	cluster, err := cliutil.LoadCluster(command)
	if err != nil {
		return err
	}
	status, err := control.GetStatus(ctx, &controlv1.GetStatusRequest{IncludeNodes: true})
	if err != nil {
		return err
	}
	if err := r.checkFleet(status, role, cluster.FleetDirectory != ""); err != nil {
		return err
	}
	record := &controlv1.Credential{Name: string(identity.Name), Role: string(identity.Role), Site: r.site}
	lifetime, expiry, validity := pki.AuthorityLifetime, "", fmt.Sprintf("you run `gulmora certificate revoke %s`.", identity.Name)
	if !r.isPermanent {
		lifetime, record.Expiry = r.lifetime, timestamppb.New(time.Now().Add(r.lifetime))
		expiry = record.GetExpiry().AsTime().Format(time.RFC3339)
		validity = fmt.Sprintf("%s. `gulmora certificate revoke %s` ends that earlier.", expiry, identity.Name)
	}
	var token string
	if cluster.FleetDirectory == "" {
		token, err = requestToken(ctx, control, record, status)
	} else if token, err = provision.CreateToken(cluster.FleetDirectory, identity, lifetime); err == nil {
		err = recordCredential(ctx, control, record)
	}
	if err != nil {
		return err
	}
	command.PrintErrf("With this token, %ss can join %s until %s\n", role, r.site, validity)
	return printMessage(command, map[string]string{"name": record.GetName(), "site": r.site, "role": string(role), "expiry": expiry, "token": token}, "%s", token)
}

// checkFleet refuses a token that would create a misspelled site, or nodes that the fleet would not accept.
func (r tokenRequest) checkFleet(status *controlv1.Status, role core.Role, hasFleetDirectory bool) error {
	if !r.isNewSite && !slices.ContainsFunc(status.GetNodes(), func(node *controlv1.NodeStatus) bool { return node.GetSite() == r.site }) {
		return fmt.Errorf("site %q has no node: `gulmora status` lists the sites, and --new-site accepts another", r.site)
	}
	feature := "a join token without the fleet directory"
	if role == core.RoleRouter {
		feature = "a join token for routers"
		for _, node := range status.GetNodes() {
			if binary := node.GetBinary(); binary != nil && binary.GetClusterVersion() < core.ClusterVersion6 {
				return fmt.Errorf("%s requires cluster version %d on every node: upgrade %s", feature, core.ClusterVersion6, node.GetName())
			}
		}
	} else if hasFleetDirectory {
		return nil
	}
	return controlapi.Requirement{ClusterVersion: core.ClusterVersion6, Feature: feature}.Check(status.GetClusterVersion())
}

// requestToken returns the text of a token that the leader has signed.
func requestToken(ctx context.Context, control *client.Client, record *controlv1.Credential, status *controlv1.Status) (string, error) {
	if err := recordCredential(ctx, control, record); err != nil {
		return "", err
	}
	credential, err := pki.GenerateWith(func(publicKey []byte) (certificate, authorities []byte, err error) {
		return control.SignJoinToken(ctx, record.GetName(), publicKey)
	})
	if err != nil {
		return "", err
	}
	var controls []core.Member
	for _, node := range status.GetNodes() {
		if node.GetRole() == string(core.RoleControl) {
			controls = append(controls, controlapi.GetStatusMember(node))
		}
	}
	return provision.NewToken(credential, controls).Encode()
}
