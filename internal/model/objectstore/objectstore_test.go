package objectstore

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/model/manifest"
)

const objectKey = "v1/tokenizer.json"

// mockStore is a bucket with one object, and the instance metadata service.
type mockStore struct {
	server      *httptest.Server
	content     []byte
	serveObject http.HandlerFunc
	serveList   http.HandlerFunc

	mutex    sync.Mutex
	requests []*http.Request
}

func startMockStore(t *testing.T, size int) *mockStore {
	s := &mockStore{content: bytes.Repeat([]byte("0123456"), size)[:size]}
	s.serveObject, s.serveList = s.serveRange, s.listObject
	s.server = httptest.NewServer(s)
	t.Cleanup(s.server.Close)
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("AWS_CONFIG_FILE", filepath.Join(t.TempDir(), "config"))
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", filepath.Join(t.TempDir(), "credentials"))
	t.Setenv("AWS_ENDPOINT_URL", "http://store.test")
	t.Setenv("AWS_EC2_METADATA_SERVICE_ENDPOINT", s.server.URL)
	return s
}

func (s *mockStore) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.mutex.Lock()
	s.requests = append(s.requests, r)
	s.mutex.Unlock()
	switch {
	case strings.HasSuffix(r.URL.Path, "/security-credentials/role"):
		fmt.Fprint(w, `{"Code":"Success","AccessKeyId":"machine-role","SecretAccessKey":"s","Expiration":"2999-01-01T00:00:00Z"}`)
	case strings.HasPrefix(r.URL.Path, "/latest/"):
		w.Header().Set("X-Aws-Ec2-Metadata-Token-Ttl-Seconds", "60")
		fmt.Fprint(w, "role")
	case r.URL.Query().Has("list-type"):
		s.serveList(w, r)
	default:
		s.serveObject(w, r)
	}
}

func (s *mockStore) listObject(w http.ResponseWriter, r *http.Request) {
	var entry string
	if strings.HasPrefix(objectKey, r.URL.Query().Get("prefix")) {
		entry = fmt.Sprintf(`<Contents><Key>%s</Key><Size>%d</Size><ETag>"tag"</ETag></Contents>`, objectKey, len(s.content))
	}
	fmt.Fprintf(w, "<ListBucketResult>%s</ListBucketResult>", entry)
}

func (s *mockStore) serveRange(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("ETag", `"tag"`)
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(s.content))
}

// scanLocation sends every request to the mock, whatever its host.
func (s *mockStore) scanLocation(t *testing.T, location string) (*manifest.Source, error) {
	transport := &http.Transport{DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, s.server.Listener.Addr().String())
	}}
	t.Cleanup(transport.CloseIdleConnections)
	storage, err := Open(t.Context(), location, config.WithHTTPClient(&http.Client{Transport: transport}))
	if err != nil {
		return nil, err
	}
	return manifest.Scan(storage, manifest.SelectVisible)
}

func (s *mockStore) readObject(t *testing.T) ([]byte, error) {
	source, err := s.scanLocation(t, "s3://models/v1")
	if err != nil {
		return nil, err
	}
	return manifest.ReadFile(source, 0)
}

// getLastRequest returns the read of the object.
func (s *mockStore) getLastRequest(t *testing.T) *http.Request {
	content, err := s.readObject(t)
	require.NoError(t, err)
	require.Equal(t, s.content, content)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.requests[len(s.requests)-1]
}

func TestHiddenObjectsAreLeftOut(t *testing.T) {
	store := startMockStore(t, 1)
	store.serveList = func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, "<ListBucketResult>")
		for _, key := range []string{"v1/.aws/credentials", "v1/.env", objectKey, "v1/unet/.netrc"} {
			fmt.Fprintf(w, "<Contents><Key>%s</Key><Size>1</Size></Contents>", key)
		}
		fmt.Fprint(w, "</ListBucketResult>")
	}
	source, err := store.scanLocation(t, "s3://models/v1")
	require.NoError(t, err)
	require.Equal(t, []manifest.File{{Path: "tokenizer.json", Size: 1}}, source.Files())
	require.Equal(t, []string{".aws", ".env", "unet/.netrc"}, source.ExcludedPaths())
}

func TestOnlyTheRequestedBytesAreAccepted(t *testing.T) {
	const smallSize, largeSize = 1000, pageSize + 1000
	for name, c := range map[string]struct {
		size     int
		status   int
		header   http.Header
		extra    string
		expected string
	}{
		"whole small object":     {size: smallSize, status: 200},
		"range ignored":          {size: largeSize, status: 200, expected: "status 200"},
		"no Content-Range":       {size: smallSize, status: 206, expected: `Content-Range ""`},
		"another range":          {size: smallSize, status: 206, header: http.Header{"Content-Range": {"bytes 1-1000/1001"}}, expected: "bytes 0-999/1000"},
		"another size":           {size: smallSize, status: 206, header: http.Header{"Content-Range": {"bytes 0-999/2000"}}, expected: "bytes 0-999/1000"},
		"transcoded silently":    {size: smallSize, status: 200, extra: "longer", expected: "more than the 1000 bytes"},
		"transcoded":             {size: smallSize, status: 200, header: http.Header{"X-Goog-Stored-Content-Encoding": {"gzip"}}, expected: "upload it uncompressed"},
		"If-Match ignored":       {size: smallSize, status: 200, header: http.Header{"Etag": {`"other"`}}, expected: "was modified"},
		"harmless encoding name": {size: smallSize, status: 200, header: http.Header{"Content-Encoding": {"aws-chunked"}}},
	} {
		t.Run(name, func(t *testing.T) {
			store := startMockStore(t, c.size)
			store.serveObject = func(w http.ResponseWriter, _ *http.Request) {
				maps.Copy(w.Header(), c.header)
				w.WriteHeader(c.status)
				_, _ = w.Write(slices.Concat(store.content, []byte(c.extra)))
			}
			content, err := store.readObject(t)
			if c.expected != "" {
				require.ErrorContains(t, err, c.expected)
				require.ErrorContains(t, err, "tokenizer.json")
				return
			}
			require.NoError(t, err)
			require.Equal(t, store.content, content)
		})
	}
}

func TestCompressedObjectIsRefused(t *testing.T) {
	store := startMockStore(t, 1000)
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = writer.Write(store.content)
	require.NoError(t, writer.Close())
	store.content = compressed.Bytes()
	store.serveObject = func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Encoding", "gzip")
		store.serveRange(w, r)
	}
	_, err := store.readObject(t)
	require.ErrorContains(t, err, `Content-Encoding "gzip"`)
}

func TestIncompleteListingIsRefused(t *testing.T) {
	for expected, body := range map[string]string{
		"no new continuation token": "<IsTruncated>true</IsTruncated><Contents><Key>v1/a</Key><Size>1</Size></Contents>",
		"without a size":            "<Contents><Key>v1/a</Key></Contents>",
		"lacks the prefix":          "<Contents><Key>v2/a</Key><Size>1</Size></Contents>",
	} {
		store := startMockStore(t, 1)
		store.serveList = func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(w, "<ListBucketResult>%s</ListBucketResult>", body)
		}
		_, err := store.scanLocation(t, "s3://models/v1")
		require.ErrorContains(t, err, expected)
	}
}

func TestURLNamesAPrefixOrOneObject(t *testing.T) {
	store := startMockStore(t, 10)
	for location, expected := range map[string]string{"": objectKey, "/v1": "tokenizer.json", "/v1/": "tokenizer.json", "/" + objectKey: "tokenizer.json"} {
		source, err := store.scanLocation(t, "s3://models"+location)
		require.NoError(t, err)
		require.Equal(t, []manifest.File{{Path: expected, Size: 10}}, source.Files())
		require.NoError(t, source.CheckUnchanged())
	}
	for _, location := range []string{"v", "v1/token", objectKey + "/"} {
		_, err := store.scanLocation(t, "s3://models/"+location)
		require.ErrorContains(t, err, "no object has this prefix or key")
	}
}

func TestAddressingStyle(t *testing.T) {
	store := startMockStore(t, 10)
	require.Equal(t, "store.test", store.getLastRequest(t).Host)
	require.NoError(t, os.WriteFile(os.Getenv("AWS_CONFIG_FILE"), []byte("[default]\r\ns3 =\r\n  addressing_style = virtual\r\n"), 0o600))
	require.Equal(t, "models.store.test", store.getLastRequest(t).Host)
	require.NoError(t, os.WriteFile(os.Getenv("AWS_CONFIG_FILE"), []byte("[profile default]\ns3 =\n  addressing_style = virtual\n"), 0o600))
	require.Equal(t, "models.store.test", store.getLastRequest(t).Host)
	t.Setenv(addressingStyleVariable, "Path")
	require.Equal(t, "store.test", store.getLastRequest(t).Host)
	t.Setenv(addressingStyleVariable, "dns")
	_, err := store.readObject(t)
	require.ErrorContains(t, err, "expected auto, path or virtual")
}

func TestCredentialSources(t *testing.T) {
	store := startMockStore(t, 10)
	t.Setenv("AWS_PROFILE", "misspelled")
	_, err := store.readObject(t)
	require.ErrorContains(t, err, "misspelled")
	require.Empty(t, store.requests)

	t.Setenv("AWS_PROFILE", "")
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	require.Empty(t, store.getLastRequest(t).Header.Get("Authorization"))
	require.False(t, slices.ContainsFunc(store.requests, func(r *http.Request) bool { return strings.HasPrefix(r.URL.Path, "/latest/") }))

	t.Setenv("AWS_EC2_METADATA_DISABLED", "")
	require.Contains(t, store.getLastRequest(t).Header.Get("Authorization"), "machine-role")
}

func TestClientFollowsTheBucketsRegion(t *testing.T) {
	store := startMockStore(t, 10)
	store.serveList = func(w http.ResponseWriter, r *http.Request) {
		if !strings.Contains(r.Header.Get("Authorization"), "eu-west-1") {
			w.Header().Set("X-Amz-Bucket-Region", "eu-west-1")
			w.WriteHeader(http.StatusMovedPermanently)
			return
		}
		store.listObject(w, r)
	}
	require.Contains(t, store.getLastRequest(t).Header.Get("Authorization"), "eu-west-1")
}

func TestEmptyFirstPageIsNotTheEndOfAListing(t *testing.T) {
	store := startMockStore(t, 10)
	store.serveList = func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("continuation-token") {
			store.listObject(w, r)
			return
		}
		fmt.Fprint(w, "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>next</NextContinuationToken></ListBucketResult>")
	}
	for _, location := range []string{"v1", objectKey} {
		source, err := store.scanLocation(t, "s3://models/"+location)
		require.NoError(t, err)
		require.Equal(t, []manifest.File{{Path: "tokenizer.json", Size: 10}}, source.Files())
	}
}

func TestEmptyObjectWithTheNameOfADirectoryIsAMarker(t *testing.T) {
	store := startMockStore(t, 10)
	store.serveList = func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, "<ListBucketResult>")
		for _, key := range []string{"tokenizer", "tokenizer.model"} {
			fmt.Fprintf(w, "<Contents><Key>v1/%s</Key><Size>0</Size></Contents>", key)
		}
		fmt.Fprint(w, "<Contents><Key>v1/tokenizer/vocab.json</Key><Size>10</Size></Contents></ListBucketResult>")
	}
	source, err := store.scanLocation(t, "s3://models/v1")
	require.NoError(t, err)
	require.Equal(t, []manifest.File{{Path: "tokenizer.model"}, {Path: "tokenizer/vocab.json", Size: 10}}, source.Files())
}

func TestThrottledReadIsRetried(t *testing.T) {
	slowtest.SkipIfShort(t)
	store := startMockStore(t, 10)
	var attemptCount atomic.Int32
	store.serveObject = func(w http.ResponseWriter, r *http.Request) {
		if attemptCount.Add(1) > 3 {
			store.serveRange(w, r)
			return
		}
		w.WriteHeader(http.StatusServiceUnavailable)
		fmt.Fprint(w, "<Error><Code>SlowDown</Code></Error>")
	}
	store.getLastRequest(t)
}

func TestSilentResponseIsRepeatedBeforeAPushStalls(t *testing.T) {
	slowtest.SkipIfShort(t)
	store := startMockStore(t, 1000)
	t.Setenv("AWS_ENDPOINT_URL", store.server.URL)
	var requestCount atomic.Int64
	store.serveObject = func(w http.ResponseWriter, r *http.Request) {
		if requestCount.Add(1) > 1 {
			store.serveRange(w, r)
			return
		}
		_, _ = w.Write(store.content[:500])
		_ = http.NewResponseController(w).Flush()
		<-r.Context().Done()
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	storage, err := Open(ctx, "s3://models/v1")
	require.NoError(t, err)
	content := make([]byte, len(store.content))
	require.NoError(t, storage.ReadAt("tokenizer.json", manifest.Revision{Size: int64(len(content))}, content, 0))
	require.Equal(t, store.content, content)
}
