// Command record writes the golden log of a release: random entries, with the results of
// that commit's own state machine. Run it from the repository's root, once for each new release.
// It fails at the first entry to which the working tree gives another result.
package main

import (
	"bytes"
	"cmp"
	_ "embed"
	"encoding/gob"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/control/state/goldenlog"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/released"
)

const (
	entriesPerHistory = 300
	recoveryIndexGap  = 1 << 20
)

//go:embed oracle.go.txt
var oracleSource []byte

func main() {
	tag := flag.String("tag", "", "a tag of released.Binaries, such as v0.5.0")
	historyCount := flag.Int("histories", 40, "the number of independent histories")
	outputDirectory := flag.String("output", "internal/control/state/testdata", "the directory of the log")
	flag.Parse()
	if err := recordRelease(*tag, *historyCount, *outputDirectory); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func recordRelease(tag string, historyCount int, outputDirectory string) error {
	index := slices.IndexFunc(released.Binaries, func(binary released.Binary) bool { return binary.Tag == tag })
	if index < 0 {
		return fmt.Errorf("tag is %q, expected that of one of %v", tag, released.Binaries)
	}
	checkout, err := os.MkdirTemp("", "goldenlog")
	if err != nil {
		return err
	}
	defer os.RemoveAll(checkout)
	r := &recorder{release: goldenlog.Release(released.Binaries[index])}
	if err := r.startOracle(checkout); err != nil {
		return err
	}
	for seed := range historyCount {
		if err := r.recordHistory(uint64(seed)); err != nil {
			return fmt.Errorf("history %d: %w", seed, err)
		}
	}
	return goldenlog.WriteFile(filepath.Join(outputDirectory, tag+".log.gz"), r.steps)
}

// recorder sends each step to the oracle, which is a process with the release's state machine.
type recorder struct {
	release goldenlog.Release
	encoder *gob.Encoder
	decoder *gob.Decoder
	steps   []goldenlog.Step
}

// startOracle leaves a process that exits at the end of its input.
func (r *recorder) startOracle(checkout string) error {
	statePackage := "github.com/gulmora/gulmora/internal/control/state"
	if r.release.ClusterVersion < core.ClusterVersion3 {
		statePackage = "github.com/gulmora/gulmora/internal/epoch"
	}
	build := exec.Command("bash", "-o", "pipefail", "-c",
		`git archive "$0" | tar -x -C "$1" && cd "$1" && mkdir oracle && cat > oracle/main.go && go build -trimpath -o bin/ ./oracle`, r.release.Commit, checkout)
	build.Stdin, build.Stderr = bytes.NewReader(bytes.Replace(oracleSource, []byte("STATE_PACKAGE"), []byte(statePackage), 1)), os.Stderr
	if err := build.Run(); err != nil {
		return fmt.Errorf("build the oracle of %s: %w", r.release.Tag, err)
	}
	oracle := exec.Command(filepath.Join(checkout, "bin/oracle"))
	oracle.Stderr = os.Stderr
	input, inputErr := oracle.StdinPipe()
	output, outputErr := oracle.StdoutPipe()
	r.encoder, r.decoder = gob.NewEncoder(input), gob.NewDecoder(output)
	return cmp.Or(inputErr, outputErr, oracle.Start())
}

// callOracle begins a recovery if step has neither a snapshot nor an entry.
func (r *recorder) callOracle(step goldenlog.Step) (result goldenlog.Result, err error) {
	if err = r.encoder.Encode(step); err == nil {
		err = r.decoder.Decode(&result)
	}
	return result, err
}

func (r *recorder) recordHistory(seed uint64) error {
	g := newGenerator(r.release, seed)
	founding, err := g.encodeFoundingSnapshot()
	if err == nil {
		err = r.recordSnapshot(g, goldenlog.Step{Snapshot: founding})
	}
	for count := 0; err == nil && count < entriesPerHistory; count++ {
		g.index++
		if g.random.IntN(100) > 0 {
			err = r.recordEntry(g)
			continue
		}
		// One node begins a recovery, and the others get its snapshot.
		if g.random.IntN(2) == 0 {
			_, err = r.callOracle(goldenlog.Step{Snapshot: pick(g, g.backups...)})
		}
		g.index += recoveryIndexGap
		err = cmp.Or(err, r.recordSnapshot(g, goldenlog.Step{Index: g.index}))
	}
	return err
}

func (r *recorder) recordSnapshot(g *generator, step goldenlog.Step) error {
	result, err := r.callOracle(step)
	if err != nil {
		return err
	}
	r.steps, g.backups = append(r.steps, goldenlog.Step{Snapshot: result.Snapshot}), append(g.backups, result.Snapshot)
	g.State, err = state.DecodeSnapshot(result.Snapshot)
	return err
}

func (r *recorder) recordEntry(g *generator) error {
	entry, err := g.newEntry()
	if err != nil {
		return err
	}
	step := goldenlog.Step{Index: g.index}
	if step.Entry, err = proto.Marshal(entry); err != nil {
		return err
	}
	expected, err := r.callOracle(step)
	if err != nil {
		return err
	}
	actual, err := goldenlog.ApplyStep(g.State, step)
	if err != nil {
		return err
	}
	actualChecksum, actualErr := r.release.ComputeChecksum(actual)
	if step.Checksum, err = r.release.ComputeChecksum(expected); err != nil || actualErr != nil {
		return errors.Join(err, actualErr)
	}
	if actualChecksum != step.Checksum {
		return fmt.Errorf("entry %d is %v\nthe release: %s\nthe working tree: %s", g.index, entry, r.formatResult(expected), r.formatResult(actual))
	}
	r.steps, g.backups = append(r.steps, step), append(g.backups, expected.Snapshot)
	g.recordServingState()
	return nil
}

func (r *recorder) formatResult(result goldenlog.Result) string {
	snapshot, _ := r.release.Normalize(result.Snapshot)
	return fmt.Sprintf("rejected=%v rollout=%d\n%s", result.IsRejected, result.RolloutID, prototext.Format(snapshot))
}
