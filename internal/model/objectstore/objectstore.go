// Package objectstore reads a model from an S3-compatible bucket, with no local copy.
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/gulmora/gulmora/internal/model/manifest"
)

// Scheme starts the URL of a model in a bucket: s3://BUCKET/PREFIX or s3://BUCKET/KEY.
const Scheme = "s3://"

// IsURL reports whether location names a bucket, and not a local directory.
func IsURL(location string) bool { return strings.HasPrefix(location, Scheme) }

const requestTimeout = time.Minute

// bucketPrefix implements manifest.Storage for the objects under one prefix.
type bucketPrefix struct {
	ctx    context.Context
	client *bucketClient
	prefix string // Empty, or ends with a slash.
	// onlyName, if set, selects one object under prefix.
	onlyName string
}

// Open returns the objects under location, which starts with Scheme, or else the one
// object that location names. They can be read until ctx ends.
func Open(ctx context.Context, location string, options ...func(*config.LoadOptions) error) (manifest.Storage, error) {
	storage, err := resolveLocation(ctx, location, options)
	if err != nil {
		return nil, fmt.Errorf("scan %s/: %w", strings.TrimSuffix(location, "/"), err)
	}
	return newPageCache(storage), nil
}

func resolveLocation(ctx context.Context, location string, options []func(*config.LoadOptions) error) (bucketPrefix, error) {
	bucket, key, _ := strings.Cut(strings.TrimPrefix(location, Scheme), "/")
	if bucket == "" {
		return bucketPrefix{}, errors.New("the URL names no bucket")
	}
	client, err := newBucketClient(ctx, bucket, options...)
	if err != nil {
		return bucketPrefix{}, err
	}
	storage := bucketPrefix{ctx: ctx, client: client, prefix: key}
	if key != "" && !strings.HasSuffix(key, "/") {
		storage.prefix += "/"
	}
	firstKey, err := client.findFirstKey(ctx, storage.prefix)
	if err != nil || firstKey != "" {
		return storage, err
	}
	firstKey, err = client.findFirstKey(ctx, key)
	if err == nil && (firstKey == "" || firstKey != key) {
		err = errors.New("no object has this prefix or key")
	}
	storage.prefix, storage.onlyName = path.Split(key)
	return storage, err
}

func (b bucketPrefix) String() string { return Scheme + b.client.bucket + "/" + b.prefix + b.onlyName }

func (b bucketPrefix) ListFiles(listing *manifest.Listing) error {
	input := s3.ListObjectsV2Input{Bucket: &b.client.bucket, Prefix: aws.String(b.prefix + b.onlyName)}
	if b.onlyName != "" {
		input.MaxKeys = aws.Int32(1)
	}
	return b.client.visitPages(b.ctx, input, func(objects []types.Object) (isDone bool, err error) {
		return b.onlyName != "", b.addPage(listing, objects)
	})
}

func (b bucketPrefix) addPage(listing *manifest.Listing, objects []types.Object) error {
	for _, object := range objects {
		key := aws.ToString(object.Key)
		name, hasPrefix := strings.CutPrefix(key, b.prefix)
		isDirectoryMarker := strings.HasSuffix(key, "/")
		switch {
		case !hasPrefix:
			return fmt.Errorf("the store listed %q, which lacks the prefix", key)
		case isDirectoryMarker || b.onlyName != "" && name != b.onlyName:
			continue
		case object.Size == nil:
			return fmt.Errorf("the store listed %q without a size", key)
		}
		// Some tools mark a directory with an empty object of its name, which sorts before its content.
		listing.RemoveEmptyParents(name)
		if err := listing.AddFile(name, manifest.Revision{Size: *object.Size, Tag: aws.ToString(object.ETag)}); err != nil {
			return err
		}
	}
	return nil
}
