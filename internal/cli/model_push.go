package cli

import (
	"cmp"
	"errors"
	"fmt"
	"sync"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/cli/progress"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/push"
)

type pushResult struct {
	Name   core.VersionName `json:"name"`
	Digest core.Digest      `json:"digest"`
	Size   units.Bytes      `json:"size_bytes"`
	// WireSize is the sum over the origins.
	WireSize      units.Bytes      `json:"wire_bytes"`
	Base          core.VersionName `json:"base,omitempty"`
	FileCount     int              `json:"file_count"`
	ChunkCount    int              `json:"chunk_count"`
	BlockCount    int              `json:"block_count"`
	ExcludedPaths []string         `json:"excluded_paths,omitempty"`
}

// pushFlags are the flags of the commands that push.
type pushFlags struct {
	request       push.Request
	algorithmName string
}

// newFlagSet returns the flags, except those for the directory and the name.
func (f *pushFlags) newFlagSet() *pflag.FlagSet {
	flags, request := pflag.NewFlagSet("push", pflag.ContinueOnError), &f.request
	flags.Var((*units.Bytes)(&request.Manifest.ChunkSize), "chunk-size", "size of a chunk, rounded down to whole blocks (default 64MB)")
	flags.Var((*units.Bytes)(&request.Manifest.BlockSize), "block-size", "size of a block, a power of two from 1KiB to 4MiB (default: by model size)")
	flags.StringVar(&request.BaseDirectory, "base", "", "`directory` or s3:// URL of a registered version to code against (default: those pushed from this account)")
	flags.StringVar(&f.algorithmName, "hash", manifest.BLAKE3.String(), "block hash `algorithm`: blake3 or sha256")
	flags.DurationVar(&request.StallTimeout, "stall-timeout", push.DefaultStallTimeout, "how long an origin may make no progress")
	flags.BoolVar(&request.AcceptsSuspectedDefects, "accept-suspected-defects", false, "push a model that only seems incomplete beside other models")
	return flags
}

// buildRequest returns a usage error for an invalid flag.
func (f *pushFlags) buildRequest(directory string, name core.VersionName) (request push.Request, err error) {
	request = f.request
	request.Directory, request.Name, request.History = directory, name, push.GetUserHistory()
	request.Manifest.Algorithm, err = manifest.ParseAlgorithm(f.algorithmName)
	if err := errors.Join(err, request.Validate()); err != nil {
		return request, cliutil.NewUsageError("%w", err)
	}
	return request, nil
}

func newModelPushCommand() *cobra.Command {
	var flags pushFlags
	var request push.Request
	var name string
	command := &cobra.Command{
		Use:   "push DIR|FILE|s3://BUCKET/PREFIX --name NAME",
		Short: "Publish a directory of files as a version",
		Long: `Publish a directory of files as a version. Only blocks that an origin lacks are
uploaded. The command succeeds once the version is fsynced on two origins, or on
the fleet's only origin.

Hidden files, such as .env and .git, are left out. A symbolic link must lead to
a visible file in the directory, or from a Hugging Face snapshot to its blobs.
Git LFS pointers, truncated weights and missing shards are refused.

An s3:// URL is read with no local copy. AWS_ENDPOINT_URL, AWS_REGION and the
usual AWS credentials apply.

Repeat the command to resume an interrupted push, or to repair the origins'
copies. A name never changes its content.`,
		Example: `  gulmora model push ./weights --name v2
  gulmora model push ~/.cache/huggingface/hub/models--org--name/snapshots/REVISION --name v3
  gulmora model push s3://models/releases/v4 --name v4`,
		Args: cobra.ExactArgs(1),
		PreRunE: func(_ *cobra.Command, arguments []string) (err error) {
			request, err = flags.buildRequest(arguments[0], core.VersionName(name))
			return err
		},
		RunE: withControlClient(func(command *cobra.Command, client *client.Client, _ []string) error {
			reporter := startPushReporter(command, &request)
			m, err := push.NewClient(client).Publish(command.Context(), request)
			reporter.display.Close()
			if err != nil {
				return err
			}
			result := reporter.buildResult(request.Name, m)
			return printMessage(command, result, "%s Roll it out with: gulmora rollout start %s", describePush(result), result.Name)
		}),
	}
	command.Flags().StringVar(&name, "name", "", "`name` of the version")
	command.Flags().AddFlagSet(flags.newFlagSet())
	_ = command.MarkFlagRequired("name")
	return command
}

// pushReporter shows the progress of one push.
type pushReporter struct {
	display *progress.Display

	mutex         sync.Mutex
	uploads       map[string]push.Progress
	excludedPaths []string
}

// startPushReporter sets the callbacks of request. The caller closes the display.
func startPushReporter(command *cobra.Command, request *push.Request) *pushReporter {
	r := &pushReporter{display: progress.New(command.ErrOrStderr()), uploads: map[string]push.Progress{}}
	request.ReportProgress = r.showProgress
	request.ReportExcluded = func(paths []string) {
		r.excludedPaths = paths
		r.display.Printf("Left out hidden files and caches: %q", paths)
	}
	request.ReportWarning = func(warning error) { r.display.Printf("Warning: %v", warning) }
	return r
}

func (r *pushReporter) showProgress(current push.Progress) {
	var note string
	if current.Step != push.HashStep {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.uploads[current.Step], note = current, describeWireBytes(units.Bytes(current.WireBytes), current.Base)
	}
	r.display.UpdateBar(current.Step, current.DoneBytes, current.TotalBytes, note)
}

// buildResult requires that the push has ended.
func (r *pushReporter) buildResult(name core.VersionName, m *manifest.Manifest) pushResult {
	result := pushResult{
		Name: name, Digest: m.Digest(), Size: units.Bytes(m.TotalBytes()),
		FileCount: len(m.Files()), ChunkCount: m.ChunkCount(), BlockCount: m.BlockCount(), ExcludedPaths: r.excludedPaths,
	}
	for _, upload := range r.uploads {
		result.WireSize += units.Bytes(upload.WireBytes)
		result.Base = cmp.Or(result.Base, upload.Base)
	}
	return result
}

func describePush(result pushResult) string {
	return fmt.Sprintf("Pushed %s (digest %s, %s, %s).", result.Name, result.Digest.Short(), result.Size, describeWireBytes(result.WireSize, result.Base))
}

func describeWireBytes(size units.Bytes, base core.VersionName) string {
	if base == "" {
		return fmt.Sprintf("%s on the wire", size)
	}
	return fmt.Sprintf("%s on the wire against %s", size, base)
}
