package objectstore_test

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/lab/process"
	"github.com/gulmora/gulmora/internal/model/synthetic"
	"github.com/gulmora/gulmora/internal/net/loopback"
)

const bucketName = "models"

// objectServer is a SeaweedFS process with one bucket.
type objectServer struct{ client *minio.Client }

// startObjectServer also puts the server's credentials into the environment.
func startObjectServer(t testing.TB) objectServer {
	slowtest.SkipIfShort(t)
	executable, err := exec.LookPath("weed")
	if err != nil {
		t.Skip("SeaweedFS is not installed")
	}
	t.Setenv("AWS_ACCESS_KEY_ID", "test-access-key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test-secret-key")
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	services := []string{"s3", "filer", "volume", "master"}
	reservation, err := loopback.Reserve(1, 2*len(services), true)
	require.NoError(t, err)
	t.Cleanup(reservation.Release)
	directory := t.TempDir()
	arguments := []string{
		"server", "-s3", "-ip=127.0.0.1", "-dir=" + directory, "-master.telemetry=false", "-master.peers=none", "-s3.port.iceberg=0",
		"-master.volumeSizeLimitMB=2048", "-volume.max=32", "-volume.minFreeSpace=0",
		"-filer.localSocket=" + filepath.Join(directory, "filer.sock"), "-s3.localSocket=" + filepath.Join(directory, "s3.sock"),
	}
	for i, service := range services {
		arguments = append(arguments,
			fmt.Sprintf("-%s.port=%d", service, reservation.Address(0, 2*i).Port()),
			fmt.Sprintf("-%s.port.grpc=%d", service, reservation.Address(0, 2*i+1).Port()))
	}
	child, err := process.Start(process.Command{Executable: executable, Arguments: arguments, LogPath: filepath.Join(directory, "log")})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, child.Kill()) })

	// The client must retry, because SeaweedFS 4.18 sometimes answers the first multipart upload with status 500.
	client, err := minio.New(reservation.Address(0, 0).String(), &minio.Options{Creds: credentials.NewEnvAWS()})
	require.NoError(t, err)
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		// The bucket can exist before the volume server has registered with the master.
		bucketError := client.MakeBucket(t.Context(), bucketName, minio.MakeBucketOptions{})
		_, err := client.PutObject(t.Context(), bucketName, "probe", strings.NewReader("x"), 1, minio.PutObjectOptions{})
		require.NoError(c, err, "MakeBucket returned %v", bucketError)
	}, labtest.Timeout, 200*time.Millisecond)
	return objectServer{client}
}

func (s objectServer) putObject(t testing.TB, key string, content []byte) {
	_, err := s.client.PutObject(t.Context(), bucketName, key, bytes.NewReader(content), int64(len(content)), minio.PutObjectOptions{})
	assert.NoError(t, err)
}

// interceptResponses directs the test's commands to the server, through a proxy that calls modify on each response.
func (s objectServer) interceptResponses(t testing.TB, modify func(*http.Response)) {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: s.client.EndpointURL().Host})
	proxy.ModifyResponse = func(response *http.Response) error {
		modify(response)
		return nil
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	t.Setenv("AWS_ENDPOINT_URL_S3", server.URL)
}

// putSyntheticModel returns the local directory of the model that it has put under prefix.
func (s objectServer) putSyntheticModel(t testing.TB, prefix string, options synthetic.Options) string {
	directory := filepath.Join(t.TempDir(), prefix)
	require.NoError(t, synthetic.Generate(t.Context(), directory, options))
	s.putDirectory(t, prefix, directory)
	return directory
}

func (s objectServer) putDirectory(t testing.TB, prefix, directory string) {
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	for _, entry := range entries {
		content, err := os.ReadFile(filepath.Join(directory, entry.Name()))
		require.NoError(t, err)
		s.putObject(t, prefix+"/"+entry.Name(), content)
	}
}
