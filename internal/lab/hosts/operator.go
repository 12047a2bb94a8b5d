package hosts

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lab/checker"
	"github.com/gulmora/gulmora/internal/lab/cluster"
	"github.com/gulmora/gulmora/internal/lab/runner"
	"github.com/gulmora/gulmora/internal/lab/scenario"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
	"github.com/gulmora/gulmora/internal/timeline"
)

const (
	weightsDirectory = "weights"
	pushFile         = "pushes.yaml"
	// installPollInterval is long, because each status lists every node.
	installPollInterval = time.Second
)

// pushRecord describes a version that the operator has pushed.
type pushRecord struct {
	Digest core.Digest `json:"digest" yaml:"digest"`
	// NewByteCount omits the blocks of earlier versions.
	NewByteCount int64         `json:"new_bytes" yaml:"new_bytes"`
	Duration     time.Duration `json:"duration"  yaml:"duration"`
}

func (m *Machine) openOperator() (*cluster.Operator, error) {
	if !m.host.isOperator() {
		return nil, fmt.Errorf("host %s does not have the role operator", m.host.Address)
	}
	return cluster.NewOperator(m.plan.cluster, m.getPath(weightsDirectory))
}

// PushVersions generates and pushes every version. It needs only the control nodes and the origins.
func (m *Machine) PushVersions(ctx context.Context) error {
	operator, err := m.openOperator()
	if err != nil {
		return err
	}
	defer operator.Close()
	var earlier []*manifest.Manifest
	pushes, model := map[core.VersionName]pushRecord{}, m.plan.scenario.Model
	for index, version := range model.Versions {
		options, extraFiles := m.plan.describeVersion(index, m.getPath(weightsDirectory))
		if err := operator.PublishVersion(ctx, version.Name, options, model.BlockSize, extraFiles...); err != nil {
			return err
		}
		pushed, _ := operator.GetVersion(version.Name)
		if digest, err := checker.ComputeWeightsDigest(pushed.Directory); err != nil || digest != m.plan.weights[version.Name] {
			return cmp.Or(err, fmt.Errorf("version %s has the digest %v here and %v in the plan: use one binary for both", version.Name, digest, m.plan.weights[version.Name]))
		}
		pushes[version.Name] = pushRecord{pushed.Manifest.Digest(), pushed.Manifest.CountNewBytes(earlier...), pushed.PushTime}
		earlier = append(earlier, pushed.Manifest)
		fmt.Fprintf(m.progress, "Pushed %s in %.1fs\n", version.Name, pushed.PushTime.Seconds())
	}
	return yamlfile.Save(m.getPath(pushFile), pushes)
}

// InstallFirstVersion rolls the first version out, and returns once every worker has it and the
// reference engines are ready. It needs one router in each site. A second call resumes the wait.
func (m *Machine) InstallFirstVersion(ctx context.Context) error {
	operator, err := m.openOperator()
	if err != nil {
		return err
	}
	defer operator.Close()
	version, start := m.plan.scenario.Model.Versions[0].Name, time.Now()
	if _, err := operator.StartRollout(ctx, version, &controlv1.RolloutOptions{}); err != nil {
		return fmt.Errorf("roll out version %s: %w", version, err)
	}
	for printed := ""; ctx.Err() == nil; _ = backoff.Sleep(ctx, installPollInterval) {
		status, err := operator.GetStatus(ctx, &controlv1.GetStatusRequest{IncludeNodes: true})
		description, isComplete := m.plan.describeInstallation(status, version)
		if err != nil {
			description = err.Error()
		}
		if description != printed {
			fmt.Fprintf(m.progress, "%7.1fs  %s\n", time.Since(start).Seconds(), description)
		}
		if printed = description; isComplete {
			return nil
		}
		if rollout := status.GetRollout(); rollout.GetState() == controlv1.RolloutState_ROLLOUT_STATE_ABORTED {
			return fmt.Errorf("the rollout of version %s was aborted: %s", version, rollout.GetReason())
		}
	}
	return context.Cause(ctx)
}

func (p *Plan) describeInstallation(status *controlv1.Status, version core.VersionName) (description string, isComplete bool) {
	references, verifiedCount, readyCount := status.GetSwaps().GetReferenceWorkers(), 0, 0
	for worker, held := range cluster.ListWorkerCopies(status, version) {
		if held.GetState() >= controlv1.VersionState_VERSION_STATE_VERIFIED {
			verifiedCount++
			if held.GetState() == controlv1.VersionState_VERSION_STATE_READY || slices.Contains(references, string(worker)) {
				readyCount++
			}
		}
	}
	workerCount, isPreparing := len(p.cluster.NodesWithRole(core.RoleWorker)), status.GetSwaps().GetIsPreparingReferences()
	description = fmt.Sprintf("epoch %d; of %d workers, %d have verified and %d are ready; references %v, preparing: %t",
		status.GetEpoch(), workerCount, verifiedCount, readyCount, references, isPreparing)
	isActive := status.GetRollout().GetState() == controlv1.RolloutState_ROLLOUT_STATE_ACTIVE && status.GetVersion() == string(version)
	return description, isActive && readyCount == workerCount && !isPreparing
}

// runRollout returns when the rollout has ended, or the timeline has.
func (p *player) runRollout(ctx context.Context, step scenario.Step) error {
	rollout, err := runner.SubmitRollout(ctx, p.operator, step)
	if err != nil {
		return err
	}
	p.updateStep(step, func(record *stepRecord) { record.RolloutID = rollout.GetId() })
	if rollout, err = p.operator.WaitForRollout(ctx, rollout.GetId(), nil); err != nil {
		return fmt.Errorf("the rollout has not ended: %w", err)
	}
	p.endStep(step, fmt.Sprintf("%v at epoch %d %s", rollout.GetState(), rollout.GetEpoch(), rollout.GetReason()))
	if status, err := p.operator.GetStatus(ctx, &controlv1.GetStatusRequest{IncludeNodes: true}); err == nil {
		wireBytes := runner.MeasureWireBytes(p.plan.cluster.NodesWithRole(core.RoleWorker), cluster.ListWorkerCopies(status, core.VersionName(rollout.GetVersion())))
		p.updateStep(step, func(record *stepRecord) { record.WireByteCount = int64(wireBytes) })
	}
	return nil
}

func (p *player) runCommand(ctx context.Context, step scenario.Step) error {
	command := exec.CommandContext(ctx, p.executable, step.Command...)
	command.Env = append(os.Environ(), "GULMORA_CLUSTER="+p.plan.getPath(fleetDirectory, clusterfile.Name))
	command.Dir = p.getPath()
	output, err := command.CombinedOutput()
	commandLine := "gulmora " + strings.Join(step.Command, " ")
	if err != nil {
		return fmt.Errorf("%s: %w: %s", commandLine, err, bytes.TrimSpace(output))
	}
	p.endStep(step, commandLine)
	return p.saveOutput(step.Name+".output", bytes.NewReader(output))
}

// collectHistory adds the control group's final account to the result.
func (p *player) collectHistory(ctx context.Context) error {
	pushErr := yamlfile.Load(p.getPath(pushFile), &p.result.Pushes)
	history, err := p.operator.GetHistory(ctx)
	if err != nil {
		return fmt.Errorf("read the final history: %w", err)
	}
	if p.result.History, err = proto.Marshal(&controlv1.GetHistoryResponse{Rollouts: history}); err != nil {
		return err
	}
	first := slices.IndexFunc(history, func(rollout *controlv1.Rollout) bool {
		return !rollout.GetStarted().GetTime().AsTime().Before(p.result.Start)
	})
	if first >= 0 {
		p.result.Timelines, err = timeline.Collect(ctx, p.operator.Client, history, history[first:])
	}
	return errors.Join(pushErr, err)
}
