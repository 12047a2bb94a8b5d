package simulation

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/control/leader"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"google.golang.org/protobuf/types/known/durationpb"
)

// retryInterval is how long the operator waits for a response.
const retryInterval = 700 * time.Millisecond

var (
	// finalVersion is rolled out only after the faults.
	finalVersion  = newVersion("final")
	modelVersions = []*controlv1.Version{finalVersion, newVersion("v1"), newVersion("v2"), newVersion("v3")}
)

func newVersion(name string) *controlv1.Version {
	digest := sha256.Sum256([]byte(name))
	return &controlv1.Version{Name: name, Digest: digest[:], SizeBytes: 1}
}

// operator sends overlapping commands, and retries each until it has a result.
type operator struct {
	*machine
	commandCount, pendingCount int
	// pendingRemovalCount counts the routers whose removal is not undone yet.
	pendingRemovalCount int
	// backup is the latest output of `quorum backup`.
	backup []byte
	// recoveryIndexes has the recovery, if any, during which a command may exclude routers.
	recoveryIndexes map[*controlv1.Command]uint64
}

func (o *operator) registerVersions() {
	for _, version := range modelVersions {
		o.executeCommand(newRegisterCommand(version), nil)
	}
}

// registerControl adds control to the registry and sets its catchUpIndex. The
// leader can propose to remove the node's Raft ID until the first command
// applies, so only the second is sure to follow that removal in the log.
func (o *operator) registerControl(control *controlNode) {
	o.executeCommand(newAddCommand(control.Member), func() {
		o.executeCommand(newAddCommand(control.Member), func() { control.catchUpIndex = o.world.checker.highestIndex })
	})
}

func (o *operator) scheduleRandomCommand() {
	o.world.runAfter(o.world.drawLogUniform(200*time.Millisecond, 6*time.Second), func() {
		if o.world.now >= faultDuration {
			return
		}
		o.scheduleRandomCommand()
		o.executeCommand(o.drawCommand(), nil)
		needsBackup := o.backup == nil || o.world.drawBoolean(0.05)
		if needsBackup {
			o.takeBackup()
		}
	})
}

// takeBackup keeps the previous backup if there is no leader, or if the routers have served another group: a restore refuses such a backup.
func (o *operator) takeBackup() {
	leader := o.world.findLeader()
	hasServedOtherGroup := func(member *router) bool {
		lineage := leader.application.GetState().GetDesiredState().GetLineage()
		return controlapi.CheckRecoveredGroup(controlapi.GetPosition(member.record, nil), lineage, core.LatestClusterVersion) != nil
	}
	if leader != nil && !slices.ContainsFunc(o.world.routers, hasServedOtherGroup) {
		backup, err := leader.replica.EncodeBackup()
		requireSuccess(err)
		o.backup = backup
	}
}

func (o *operator) drawCommand() *controlv1.Command {
	w := o.world
	version := chooseOne(w.random, modelVersions[1:]...).GetName()
	draw, withdrawsSites := w.random.Float64(), o.commandCount%3 == 0
	switch {
	case draw < 0.45:
		return newStartCommand(version, &controlv1.RolloutOptions{
			StageOnly: w.drawBoolean(0.25), Urgent: w.drawBoolean(0.25), AcceptShedding: w.drawBoolean(0.1), WithdrawSites: withdrawsSites, Force: true,
			CanaryShare: new(chooseOne(w.random, 0, 0.01)), Bake: durationpb.New(chooseOne(w.random, 0, 0, 3*time.Second)),
		})
	case draw < 0.7:
		command := newUndoCommand(chooseOne(w.random, "", version))
		command.GetUndoRollout().Options = &controlv1.RolloutOptions{WithdrawSites: withdrawsSites}
		return command
	case draw < 0.73:
		return &controlv1.Command{Operation: &controlv1.Command_PauseRollout{PauseRollout: &controlv1.PauseRollout{}}}
	case draw < 0.76:
		return newResumeCommand()
	case draw < 0.92:
		promote := &controlv1.PromoteRollout{Urgent: w.drawBoolean(0.1), WithdrawSites: withdrawsSites}
		return &controlv1.Command{Operation: &controlv1.Command_PromoteRollout{PromoteRollout: promote}}
	default:
		return newAbortCommand()
	}
}

func newUndoCommand(version string) *controlv1.Command {
	return &controlv1.Command{Operation: &controlv1.Command_UndoRollout{UndoRollout: &controlv1.UndoRollout{Version: version}}}
}

func newResumeCommand() *controlv1.Command {
	return &controlv1.Command{Operation: &controlv1.Command_ResumeRollout{ResumeRollout: &controlv1.ResumeRollout{}}}
}

// executeCommand calls onResult, unless it is nil, once command has succeeded or is rejected.
func (o *operator) executeCommand(command *controlv1.Command, onResult func()) {
	o.commandCount++
	o.pendingCount++
	command.IdempotencyKey = fmt.Sprint("command", o.commandCount)
	o.world.logger.Info("command sent", "key", command.GetIdempotencyKey(), "operation", fmt.Sprintf("%T", command.GetOperation()))
	(&commandCall{operator: o, command: command, onResult: onResult}).sendAttempt()
}

type commandCall struct {
	*operator
	command   *controlv1.Command
	onResult  func()
	hasResult bool
}

func (c *commandCall) sendAttempt() {
	if c.hasResult {
		return
	}
	c.setTimer(retryInterval, c.sendAttempt)
	c.world.callLeader(c.machine, func(server *controlNode) {
		if !c.isPermitted(server.application.GetState().GetRecoveryIndex()) {
			return
		}
		request := &controlv1.ExecuteRequest{Command: c.command, Actor: string(c.Name)}
		server.application.Execute(request, func(response *controlv1.ExecuteResponse, err error) {
			if _, isRejected := errors.AsType[leader.RejectionError](err); err == nil || isRejected {
				c.world.checker.checkCommandResult(server.application.cursor.Generation, c.command, response.GetRollout())
				c.world.network.sendMessage(server.machine, c.machine, c.handleResult)
			}
			if err == nil {
				c.world.checker.recordRestriction(server.application.cursor.Generation, c.command, server.application.GetState())
			}
		})
	})
}

// isPermitted withholds an unrelated drain or removal during a recovery. There it
// would assert that the router's epoch record is not needed.
func (c *commandCall) isPermitted(recoveryIndex uint64) bool {
	excludesRouters := c.command.GetDrainSite().GetDrained() || c.command.GetRemoveNode() != nil
	return !excludesRouters || recoveryIndex == 0 || recoveryIndex == c.recoveryIndexes[c.command]
}

func (c *commandCall) handleResult() {
	if c.hasResult {
		return
	}
	c.hasResult = true
	c.pendingCount--
	if c.onResult != nil {
		c.onResult()
	}
}

func newRegisterCommand(version *controlv1.Version) *controlv1.Command {
	return &controlv1.Command{Operation: &controlv1.Command_RegisterVersion{RegisterVersion: &controlv1.RegisterVersion{Version: version}}}
}

func newStartCommand(version string, options *controlv1.RolloutOptions) *controlv1.Command {
	return &controlv1.Command{Operation: &controlv1.Command_StartRollout{StartRollout: &controlv1.StartRollout{Version: version, Options: options}}}
}

func newAbortCommand() *controlv1.Command {
	return &controlv1.Command{Operation: &controlv1.Command_AbortRollout{AbortRollout: &controlv1.AbortRollout{}}}
}

func newDrainCommand(site string, isDrained bool) *controlv1.Command {
	return &controlv1.Command{Operation: &controlv1.Command_DrainSite{DrainSite: &controlv1.DrainSite{Name: site, Drained: isDrained}}}
}

func newAddCommand(member core.Member) *controlv1.Command {
	members := controlapi.EncodeMembers([]core.Member{member})
	return &controlv1.Command{Operation: &controlv1.Command_AddNodes{AddNodes: &controlv1.AddNodes{Members: members}}}
}

func newRemoveCommand(name core.NodeName) *controlv1.Command {
	return &controlv1.Command{Operation: &controlv1.Command_RemoveNode{RemoveNode: &controlv1.RemoveNode{Name: string(name)}}}
}
