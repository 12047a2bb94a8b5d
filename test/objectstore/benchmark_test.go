package objectstore_test

import (
	"flag"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/lab/releasebench"
)

var benchmarkSize = flag.Int64("size", 1e9, "size in bytes of the model that BenchmarkReleaseFromBucket pushes")

// BenchmarkReleaseFromBucket is `lab bench fine-tune fix`, with the checkpoint and its base in a local object store.
func BenchmarkReleaseFromBucket(b *testing.B) {
	server := startObjectServer(b)
	b.Setenv("AWS_ENDPOINT_URL_S3", server.client.EndpointURL().String())
	options := releasebench.Options{
		Executable: labtest.BuildExecutable(b), Directory: b.TempDir(), Cases: []releasebench.Case{releasebench.FineTuneCase, releasebench.FixCase},
		Size: units.Bytes(*benchmarkSize), BlockSize: units.MiB, Link: 10 * units.Gbit, RoundTrip: 165 * time.Millisecond, OriginDisk: 2.5e9, WorkerDisk: 1e9,
		UploadCheckpoint: func(directory string) string {
			server.putDirectory(b, filepath.Base(directory), directory)
			return "s3://" + bucketName + "/" + filepath.Base(directory)
		},
	}
	for b.Loop() {
		require.NoError(b, releasebench.Run(b.Context(), options, func(result releasebench.Result) {
			b.ReportMetric(max(result.Verified, result.Durable).Seconds(), string(result.Case)+"-s")
			b.ReportMetric(result.OperatorCPU.Seconds()/float64(result.SizeBytes)*1e9, string(result.Case)+"-operator-CPU-s/GB")
		}))
	}
}
