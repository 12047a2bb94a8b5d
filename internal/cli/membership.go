package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/provision"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

const (
	acceptOutageFlag       = "accept-outage"
	stoppedFlag            = "stopped"
	revocationPollInterval = 50 * time.Millisecond
)

func addAcceptOutageFlag(command *cobra.Command) *cobra.Command {
	command.Flags().Bool(acceptOutageFlag, false, "proceed even if the fleet is left with no serving capacity, no origin, or a control group that tolerates no failure")
	return command
}

// executeChange applies change, with the command's --accept-outage if it has that flag.
func executeChange(command *cobra.Command, control *client.Client, change *controlv1.Command) error {
	change.AcceptOutage, _ = command.Flags().GetBool(acceptOutageFlag)
	_, err := control.Execute(command.Context(), change)
	return err
}

// addNode writes entry's files and registers it. If the control group refuses
// the node, the fleet directory drops it again.
func addNode(command *cobra.Command, control *client.Client, entry provision.Node) error {
	isEntry := func(other provision.Node) bool { return other.Member == entry.Member }
	var isRetry bool
	err := updateFleetNodes(command, func(nodes []provision.Node) []provision.Node {
		index := slices.IndexFunc(nodes, isEntry)
		if isRetry = index >= 0; !isRetry {
			return append(nodes, entry)
		}
		// A repetition keeps the values for which it has no flag.
		stored := &nodes[index]
		stored.Listen, stored.AdminListen = cmp.Or(entry.Listen, stored.Listen), cmp.Or(entry.AdminListen, stored.AdminListen)
		stored.ClientListen, stored.URL = cmp.Or(entry.ClientListen, stored.ClientListen), cmp.Or(entry.URL, stored.URL)
		stored.DataDir = cmp.Or(entry.DataDir, stored.DataDir)
		return nodes
	})
	if err != nil {
		return err
	}
	err = control.AddNodes(command.Context(), []core.Member{entry.Member})
	if _, isRejected := errors.AsType[client.RejectionError](err); isRejected && !isRetry {
		return errors.Join(err, dropFleetNodes(command, isEntry))
	} else if err != nil {
		return err
	}
	// The removal of an earlier node with this name has revoked the certificate.
	access, err := control.GetAccess(command.Context())
	if err != nil {
		return err
	}
	return withFleetDirectory(func(_ *cobra.Command, directory string, _ []string) error {
		return provision.RaiseNodeGeneration(directory, entry.Member, controlapi.GetNodeGeneration(access, entry.Name))
	})(command, nil)
}

// dropFleetNodes removes the matching nodes from the fleet directory, if the cluster file has one.
func dropFleetNodes(command *cobra.Command, matches func(provision.Node) bool) error {
	err := updateFleetNodes(command, func(nodes []provision.Node) []provision.Node { return slices.DeleteFunc(nodes, matches) })
	if err != nil && !errors.Is(err, errNoFleetDirectory) {
		return fmt.Errorf("the fleet directory still lists unregistered nodes: %w", err)
	}
	return nil
}

// newNodesCommand returns a subcommand of `node` that passes its distinct arguments to run.
func newNodesCommand(verb, short string, run func(command *cobra.Command, control *client.Client, names []string) error) *cobra.Command {
	complete := completeNames((*controlv1.Status).GetNodes)
	return &cobra.Command{
		Use:     verb + " NODE...",
		Short:   short,
		Example: fmt.Sprintf("  gulmora node %s eu-west-worker-7 eu-west-worker-8", verb),
		Args:    cobra.MinimumNArgs(1),
		ValidArgsFunction: func(command *cobra.Command, _ []string, prefix string) ([]string, cobra.ShellCompDirective) {
			return complete(command, nil, prefix)
		},
		RunE: withControlClient(func(command *cobra.Command, control *client.Client, names []string) error {
			slices.Sort(names)
			return run(command, control, slices.Compact(names))
		}),
	}
}

// printNodesResult reports that each of names is in state, and as JSON that field has value.
func printNodesResult(command *cobra.Command, names []string, state, field string, value bool) error {
	result := map[string]any{"nodes": names, field: value}
	if len(names) > 1 {
		return printMessage(command, result, "The nodes %s are %s.", strings.Join(names, ", "), state)
	}
	result["node"] = names[0]
	return printMessage(command, result, "The node %s is %s.", names[0], state)
}

func newNodeRemoveCommand() *cobra.Command {
	command := newNodesCommand("remove", "Unregister nodes, all or none, and revoke their certificates. A worker's slots then leave the commit gate", removeNodes)
	command.Flags().Bool(stoppedFlag, false, "state that the routers are stopped and stay stopped, if the other witnesses are no majority; a false statement can give clients an older epoch")
	return addAcceptOutageFlag(command)
}

func removeNodes(command *cobra.Command, control *client.Client, names []string) error {
	areStopped, _ := command.Flags().GetBool(stoppedFlag)
	err := removeMembers(command, control, names, func(member core.Member) string { return string(member.Name) }, func(pending []string) *controlv1.Command {
		return &controlv1.Command{Operation: &controlv1.Command_RemoveNodes{RemoveNodes: &controlv1.RemoveNodes{Names: pending, AreStopped: areStopped}}}
	})
	if err != nil {
		return err
	}
	return printNodesResult(command, names, "removed", "removed", true)
}

// removeMembers unregisters the nodes or sites called names, and returns once their control nodes can be stopped. newRemoval does not get
// those that only the fleet directory has, because they were removed with another credential or never started, unless a recovery may still register them.
func removeMembers(command *cobra.Command, control *client.Client, names []string, getName func(core.Member) string, newRemoval func(pending []string) *controlv1.Command) error {
	cluster, err := cliutil.LoadCluster(command)
	if err != nil {
		return err
	}
	status, err := control.GetStatus(command.Context(), &controlv1.GetStatusRequest{IncludeNodes: true})
	if err != nil {
		return err
	}
	pending := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return cluster.FleetDirectory != "" && status.GetRecovery() == "" &&
			slices.ContainsFunc(cluster.Nodes, func(node clusterfile.Node) bool { return getName(node.Member) == name }) &&
			!slices.ContainsFunc(status.GetNodes(), func(node *controlv1.NodeStatus) bool { return getName(controlapi.GetStatusMember(node)) == name })
	})
	if len(pending) > 0 {
		if err := executeChange(command, control, newRemoval(pending)); err != nil {
			return err
		}
	}
	isRemoved := func(member core.Member) bool { return slices.Contains(names, getName(member)) }
	if err := removeUnregisteredNodes(command, control, cluster, status, isRemoved); err != nil {
		return err
	}
	quorum := consensus.Client{Dialer: control.Dialer(), Controls: cluster.MembersWithRole(core.RoleControl)}
	for _, node := range status.GetNodes() {
		if member := controlapi.GetStatusMember(node); member.Role == core.RoleControl && !slices.Contains(quorum.Controls, member) {
			quorum.Controls = append(quorum.Controls, member)
		}
	}
	if err := waitForVoterRemoval(command.Context(), control, quorum, isRemoved); err != nil {
		return err
	}
	return dropFleetNodes(command, func(entry provision.Node) bool { return isRemoved(entry.Member) })
}

// removeUnregisteredNodes keeps the matching nodes that only cluster lists from registering themselves when they start.
func removeUnregisteredNodes(command *cobra.Command, control *client.Client, cluster *clusterfile.File, status *controlv1.Status, isRemoved func(core.Member) bool) error {
	var names []string
	for _, entry := range cluster.Nodes {
		if isRemoved(entry.Member) && !slices.ContainsFunc(status.GetNodes(), func(node *controlv1.NodeStatus) bool { return node.GetName() == string(entry.Name) }) {
			names = append(names, string(entry.Name))
		}
	}
	if len(names) == 0 || cluster.FleetDirectory == "" || status.GetRecovery() != "" {
		return nil
	}
	removal := &controlv1.RemoveNodes{Names: names, UnregisteredNames: names}
	return executeChange(command, control, &controlv1.Command{Operation: &controlv1.Command_RemoveNodes{RemoveNodes: removal}})
}

// waitForVoterRemoval returns once the matching control nodes have left the Raft membership, which follows the registry one
// node at a time, and their certificates have ended.
func waitForVoterRemoval(ctx context.Context, control *client.Client, quorum consensus.Client, isRemoved func(core.Member) bool) error {
	var names []core.NodeName
	for _, member := range quorum.Controls {
		if isRemoved(member) && !slices.Contains(names, member.Name) {
			names = append(names, member.Name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, quorumCommandTimeout)
	defer cancel()
	if quorum.WaitForRemoval(ctx, names) != nil {
		return fmt.Errorf("control nodes %v are unregistered, but may still vote: start a majority of the others, and stop these only once this command succeeds", names)
	}
	for {
		pending, err := control.ListPendingRevocations(ctx)
		if err == nil && !slices.ContainsFunc(names, func(name core.NodeName) bool { return slices.Contains(pending, string(name)) }) {
			return nil
		}
		if err := cmp.Or(err, backoff.Sleep(ctx, revocationPollInterval)); err != nil {
			return fmt.Errorf("control nodes %v no longer vote, but their certificates may still be valid: %w", names, err)
		}
	}
}
