package cli

import (
	"cmp"
	"errors"
	"fmt"
	"sync"

	"github.com/spf13/cobra"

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

func newModelPushCommand() *cobra.Command {
	request := push.Request{History: push.GetUserHistory()}
	var algorithmName string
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
		PreRunE: func(*cobra.Command, []string) (err error) {
			request.Manifest.Algorithm, err = manifest.ParseAlgorithm(algorithmName)
			if err := errors.Join(err, request.Validate()); err != nil {
				return cliutil.NewUsageError("%w", err)
			}
			return nil
		},
		RunE: withControlClient(func(command *cobra.Command, client *client.Client, arguments []string) error {
			request.Directory = arguments[0]
			return runPush(command, push.NewClient(client), request)
		}),
	}
	flags := command.Flags()
	flags.StringVar((*string)(&request.Name), "name", "", "`name` of the version")
	flags.Var((*units.Bytes)(&request.Manifest.ChunkSize), "chunk-size", "size of a chunk, rounded down to whole blocks (default 64MB)")
	flags.Var((*units.Bytes)(&request.Manifest.BlockSize), "block-size", "size of a block, a power of two from 1KiB to 4MiB (default: by model size)")
	flags.StringVar(&request.BaseDirectory, "base", "", "`directory` or s3:// URL of a registered version to code against (default: those pushed from this account)")
	flags.StringVar(&algorithmName, "hash", manifest.BLAKE3.String(), "block hash `algorithm`: blake3 or sha256")
	flags.DurationVar(&request.StallTimeout, "stall-timeout", push.DefaultStallTimeout, "how long an origin may make no progress")
	flags.BoolVar(&request.AcceptsSuspectedDefects, "accept-suspected-defects", false, "push a model that only seems incomplete beside other models")
	_ = command.MarkFlagRequired("name")
	return command
}

func runPush(command *cobra.Command, client push.Client, request push.Request) error {
	display := progress.New(command.ErrOrStderr())
	var mutex sync.Mutex
	uploads := map[string]push.Progress{}
	request.ReportProgress = func(current push.Progress) {
		var note string
		if current.Step != push.HashStep {
			mutex.Lock()
			defer mutex.Unlock()
			uploads[current.Step], note = current, describeWireBytes(units.Bytes(current.WireBytes), current.Base)
		}
		display.UpdateBar(current.Step, current.DoneBytes, current.TotalBytes, note)
	}
	var excludedPaths []string
	request.ReportExcluded = func(paths []string) {
		excludedPaths = paths
		command.PrintErrf("Left out hidden files and caches: %q\n", paths)
	}
	request.ReportWarning = func(warning error) { command.PrintErrf("Warning: %v\n", warning) }
	m, err := client.Publish(command.Context(), request)
	display.Close()
	if err != nil {
		return err
	}
	result := pushResult{
		Name: request.Name, Digest: m.Digest(), Size: units.Bytes(m.TotalBytes()),
		FileCount: len(m.Files()), ChunkCount: m.ChunkCount(), BlockCount: m.BlockCount(), ExcludedPaths: excludedPaths,
	}
	for _, upload := range uploads {
		result.WireSize += units.Bytes(upload.WireBytes)
		result.Base = cmp.Or(result.Base, upload.Base)
	}
	return printMessage(command, result, "Pushed %s (digest %s, %s, %s). Roll it out with: gulmora rollout start %s",
		result.Name, result.Digest.Short(), result.Size, describeWireBytes(result.WireSize, result.Base), result.Name)
}

func describeWireBytes(size units.Bytes, base core.VersionName) string {
	if base == "" {
		return fmt.Sprintf("%s on the wire", size)
	}
	return fmt.Sprintf("%s on the wire against %s", size, base)
}
