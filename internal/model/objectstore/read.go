package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"time"

	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/model/manifest"
)

const maxReadAttempts = 5

var compressionPattern = regexp.MustCompile(`(?i)\b(gzip|deflate|br|zstd|compress)\b`)

// rangeRead is a request for a part of one revision of an object.
type rangeRead struct {
	key      string
	revision manifest.Revision
	offset   int64
	data     []byte
}

// ReadAt retries a response body that fails or stalls. The SDK retries the request itself.
func (b bucketPrefix) ReadAt(path string, revision manifest.Revision, data []byte, offset int64) error {
	read := rangeRead{key: b.prefix + path, revision: revision, offset: offset, data: data}
	retry := backoff.Backoff{Min: 100 * time.Millisecond, Max: 2 * time.Second}
	for attempt := 1; ; attempt++ {
		isRetryable, err := read.send(b.ctx, b.client)
		switch {
		case err == nil:
			return nil
		case isChangeError(err):
			return fmt.Errorf("%w: %q was modified or removed", manifest.ErrSourceChanged, path)
		case !isRetryable || attempt == maxReadAttempts:
			return fmt.Errorf("read %s%s/%s at offset %d: %w", Scheme, b.client.bucket, read.key, offset, err)
		}
		if err := retry.Wait(b.ctx); err != nil {
			return err
		}
	}
}

func isChangeError(err error) bool {
	if failure, hasResponse := errors.AsType[*awshttp.ResponseError](err); hasResponse {
		status := failure.HTTPStatusCode()
		return status == http.StatusPreconditionFailed || status == http.StatusNotFound || status == http.StatusRequestedRangeNotSatisfiable
	}
	return errors.Is(err, manifest.ErrSourceChanged)
}

func (r rangeRead) formatRange() string {
	return fmt.Sprintf("%d-%d", r.offset, r.offset+int64(len(r.data))-1)
}

func (r rangeRead) send(ctx context.Context, client *bucketClient) (isRetryable bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	input := &s3.GetObjectInput{Bucket: &client.bucket, Key: &r.key, Range: new("bytes=" + r.formatRange())}
	if r.revision.Tag != "" {
		input.IfMatch = &r.revision.Tag
	}
	output, err := client.GetObject(ctx, input)
	if err != nil {
		return ctx.Err() != nil, err
	}
	defer output.Body.Close()
	if err := r.checkHeader(awsmiddleware.GetRawResponse(output.ResultMetadata).(*smithyhttp.Response).Response); err != nil {
		return false, err
	}
	if _, err := io.ReadFull(output.Body, r.data); err != nil {
		return true, err
	}
	// The SDK reports a wrong checksum at the end of the body.
	extraCount, err := io.Copy(io.Discard, io.LimitReader(output.Body, 1))
	if extraCount > 0 {
		return false, fmt.Errorf("the store sent more than the %d bytes that were requested", len(r.data))
	}
	return true, err
}

// checkHeader requires the response to say that its body is the requested range of the listed object.
func (r rangeRead) checkHeader(response *http.Response) error {
	header := response.Header
	// Google Cloud Storage names the encoding that it has removed in its own header.
	encoding := compressionPattern.FindString(header.Get("Content-Encoding") + " " + header.Get("X-Goog-Stored-Content-Encoding"))
	contentRange, expectedRange := header.Get("Content-Range"), fmt.Sprintf("bytes %s/%d", r.formatRange(), r.revision.Size)
	isWholeObject := response.StatusCode == http.StatusOK && contentRange == "" && int64(len(r.data)) == r.revision.Size
	tag := strings.Trim(header.Get("ETag"), `"`)
	switch {
	case response.Uncompressed || encoding != "" && !strings.HasSuffix(r.key, ".gz"):
		return fmt.Errorf("the object has Content-Encoding %q, so its stored bytes are not the file's: upload it uncompressed", encoding)
	case tag != "" && r.revision.Tag != "" && tag != strings.Trim(r.revision.Tag, `"`):
		return manifest.ErrSourceChanged
	case contentRange != expectedRange && !isWholeObject:
		return fmt.Errorf("the store answered with status %d and Content-Range %q, expected %q: push a local copy of the model instead",
			response.StatusCode, contentRange, expectedRange)
	}
	return nil
}
