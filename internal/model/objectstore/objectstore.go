// Package objectstore reads a model from an S3-compatible bucket, with no local copy.
package objectstore

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/model/manifest"
)

// Scheme starts the URL of a model in a bucket: s3://BUCKET/PREFIX.
const Scheme = "s3://"

// IsURL reports whether location names a bucket, and not a local directory.
func IsURL(location string) bool { return strings.HasPrefix(location, Scheme) }

const (
	readTimeout     = time.Minute
	maxReadAttempts = 5
)

// bucketPrefix implements manifest.Storage for the objects under one prefix.
type bucketPrefix struct {
	ctx    context.Context
	client minio.Core
	bucket string
	prefix string // Empty, or ends with a slash.
}

// Scan lists the objects under location, which starts with Scheme. The returned
// Source can be read until ctx ends.
func Scan(ctx context.Context, location string) (*manifest.Source, error) {
	client, err := newClient()
	if err != nil {
		return nil, err
	}
	bucket, prefix, _ := strings.Cut(strings.TrimSuffix(strings.TrimPrefix(location, Scheme), "/")+"/", "/")
	return manifest.Scan(newPageCache(bucketPrefix{ctx: ctx, client: minio.Core{Client: client}, bucket: bucket, prefix: prefix}))
}

func (b bucketPrefix) String() string { return Scheme + b.bucket + "/" + b.prefix }

func (b bucketPrefix) ListFiles() (map[string]manifest.Revision, error) {
	revisions := map[string]manifest.Revision{}
	for object := range b.client.ListObjectsIter(b.ctx, b.bucket, minio.ListObjectsOptions{Prefix: b.prefix, Recursive: true}) {
		switch {
		case object.Err != nil:
			return nil, object.Err
		case strings.HasSuffix(object.Key, "/"):
			continue // A directory marker.
		case len(revisions) == manifest.MaxFileCount:
			return nil, manifest.ErrFileCount
		}
		revisions[strings.TrimPrefix(object.Key, b.prefix)] = manifest.Revision{Size: object.Size, Tag: object.ETag}
	}
	// The iterator ends without an error when the context does.
	return revisions, b.ctx.Err()
}

// ReadAt retries a response body that fails or stalls. The client library retries the request itself.
func (b bucketPrefix) ReadAt(path string, revision manifest.Revision, data []byte, offset int64) error {
	retry := backoff.Backoff{Min: 100 * time.Millisecond, Max: 2 * time.Second}
	for attempt := 1; ; attempt++ {
		isRetryable, err := b.readOnce(path, revision, data, offset)
		if err == nil {
			return nil
		}
		switch minio.ToErrorResponse(err).StatusCode {
		case http.StatusPreconditionFailed, http.StatusNotFound, http.StatusRequestedRangeNotSatisfiable:
			return fmt.Errorf("%w: %q was modified or removed", manifest.ErrSourceChanged, path)
		}
		if !isRetryable || attempt == maxReadAttempts {
			return fmt.Errorf("read %s%s at offset %d: %w", b, path, offset, err)
		}
		if err := retry.Wait(b.ctx); err != nil {
			return err
		}
	}
}

func (b bucketPrefix) readOnce(path string, revision manifest.Revision, data []byte, offset int64) (isRetryable bool, err error) {
	ctx, cancel := context.WithTimeout(b.ctx, readTimeout)
	defer cancel()
	var options minio.GetObjectOptions
	if err := options.SetMatchETag(revision.Tag); err != nil {
		return false, err
	}
	if err := options.SetRange(offset, offset+int64(len(data))-1); err != nil {
		return false, err
	}
	body, _, _, err := b.client.GetObject(ctx, b.bucket, b.prefix+path, options)
	if err != nil {
		return ctx.Err() != nil, err
	}
	defer body.Close()
	_, err = io.ReadFull(body, data)
	return true, err
}
