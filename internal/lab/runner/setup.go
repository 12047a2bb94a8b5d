package runner

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/apikey"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lab/checker"
	"github.com/gulmora/gulmora/internal/lab/cluster"
	"github.com/gulmora/gulmora/internal/lab/load"
	"github.com/gulmora/gulmora/internal/lab/scenario"
	"github.com/gulmora/gulmora/internal/lab/topology"
	"github.com/gulmora/gulmora/internal/model/synthetic"
	"github.com/gulmora/gulmora/internal/worker/engine/fake"
)

func checkEmpty(directory string) error {
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		return fmt.Errorf("output directory %s is not empty", directory)
	}
	return nil
}

// BuildTopology translates the model's keys into worker settings.
func BuildTopology(plan scenario.Scenario) topology.Topology {
	model := plan.Model
	worker := yamlfile.Settings{}.With("engine.fake.load_delay", model.LoadDelay)
	for key, delay := range map[string]*time.Duration{"swap_delay": model.SwapDelay, "sleep_delay": model.SleepDelay, "wake_delay": model.WakeDelay} {
		if delay != nil {
			worker = worker.With("engine.fake."+key, *delay)
		}
	}
	for key, value := range map[string]int{
		"disk_quota":             int(model.DiskQuota),
		"retained_versions":      model.RetainedVersionCount,
		"resident_version_limit": model.ResidentVersionLimit,
	} {
		if value != 0 {
			worker = worker.With(key, value)
		}
	}
	result := plan.Topology
	result.Settings = topology.Settings{core.RoleWorker: worker}.Merge(result.Settings)
	return result
}

// prepareFleet pushes every version, activates the first, and creates the load generator.
func (r *run) prepareFleet(ctx context.Context) (err error) {
	target, err := r.prepareTarget(ctx)
	if err != nil {
		return err
	}
	if r.generator, err = load.New(r.scenario.Traffic, target); err != nil {
		return fmt.Errorf("traffic: %w", err)
	}
	for _, version := range r.scenario.Model.Versions {
		if err := r.publishVersion(ctx, version); err != nil {
			return err
		}
	}
	first := r.scenario.Model.Versions[0].Name
	fmt.Fprintf(r.options.Progress, "Activating %s\n", first)
	rollout, err := r.cluster.Operator.RollOutVersion(ctx, first)
	r.lastRolloutID = rollout.GetId()
	return err
}

// prepareTarget creates the keys of the traffic's groups.
func (r *run) prepareTarget(ctx context.Context) (load.Target, error) {
	target := load.NewTarget(r.cluster.File)
	target.GroupKeys = map[string]string{}
	for _, group := range r.scenario.Traffic.Groups {
		if group.Key == nil {
			continue
		}
		secret, key := apikey.Generate(group.Name)
		key.Priority, key.MaxStreamCount = group.Key.Priority, group.Key.MaxStreamCount
		create := &controlv1.Command{Operation: &controlv1.Command_CreateKey{CreateKey: apikey.EncodeKeys(key)[0]}}
		if _, err := r.cluster.Operator.Execute(ctx, create); err != nil {
			return target, fmt.Errorf("create the key of group %s: %w", group.Name, err)
		}
		target.GroupKeys[group.Name] = secret
	}
	err := target.TrustAuthority(r.cluster.GetClientCAPath())
	return target, err
}

// DescribeVersion returns how to generate version. parentDirectory has the files of version.From, if that is set.
func DescribeVersion(model scenario.Model, version scenario.Version, seed uint64, parentDirectory string) (synthetic.Options, []cluster.ExtraFile) {
	options := synthetic.Options{Seed: seed, ChunkSize: int64(model.ChunkSize), ChangedFraction: version.ChangedFraction}
	if model.IsBF16 {
		options.Recipe = &synthetic.Recipe{Drift: version.Drift, IsCheckpoint: version.IsCheckpoint, IsResharded: version.IsResharded}
	}
	if version.From != "" {
		options.From = parentDirectory
	} else {
		options.Size = int64(cmp.Or(version.Size, model.Size))
	}
	var extraFiles []cluster.ExtraFile
	if version.ChatTemplate != "" {
		extraFiles = append(extraFiles, cluster.ExtraFile{Name: "chat_template.jinja", Content: []byte(version.ChatTemplate)})
	}
	if version.Defect != "" {
		extraFiles = append(extraFiles, cluster.ExtraFile{Name: fake.DefectFileName, Content: []byte(version.Defect)})
	}
	return options, extraFiles
}

func (r *run) publishVersion(ctx context.Context, version scenario.Version) (err error) {
	parent, _ := r.cluster.Operator.GetVersion(version.From)
	options, extraFiles := DescribeVersion(r.scenario.Model, version, rand.Uint64(), parent.Directory)
	if err := r.cluster.Operator.PublishVersion(ctx, version.Name, options, r.scenario.Model.BlockSize, extraFiles...); err != nil {
		return err
	}
	published, _ := r.cluster.Operator.GetVersion(version.Name)
	fmt.Fprintf(r.options.Progress, "Pushed %s (%s)\n", version.Name, units.Bytes(published.Manifest.TotalBytes()))
	r.weightsDigests[version.Name], err = checker.ComputeWeightsDigest(published.Directory)
	return err
}
