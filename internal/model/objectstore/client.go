package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/logging"
	"gopkg.in/ini.v1"
)

const (
	defaultRegion           = "us-east-1"
	addressingStyleVariable = "AWS_S3_ADDRESSING_STYLE"
)

// bucketClient is an S3 client for one bucket.
type bucketClient struct {
	*s3.Client
	bucket string
	// credentialErr is why requests are unsigned, which suits only a public bucket.
	credentialErr error
}

// newBucketClient takes the endpoint, the region and the credentials from the AWS SDK's default sources.
func newBucketClient(ctx context.Context, bucket string, options ...func(*config.LoadOptions) error) (*bucketClient, error) {
	settings, err := config.LoadDefaultConfig(ctx, append(options, config.WithDefaultRegion(defaultRegion), config.WithLogger(logging.Nop{}))...)
	if err != nil {
		return nil, fmt.Errorf("load the AWS settings: %w", err)
	}
	style, err := readAddressingStyle()
	if err != nil {
		return nil, err
	}
	client := &bucketClient{bucket: bucket}
	if _, client.credentialErr = settings.Credentials.Retrieve(ctx); client.credentialErr != nil {
		settings.Credentials = aws.AnonymousCredentials{}
	}
	client.Client = s3.NewFromConfig(settings, func(o *s3.Options) {
		o.UsePathStyle = style == "path" || style == "auto" && o.BaseEndpoint != nil
	})
	return client, nil
}

// readAddressingStyle reads the AWS CLI's setting s3.addressing_style, which the Go SDK ignores.
func readAddressingStyle() (string, error) {
	style := strings.ToLower(cmp.Or(os.Getenv(addressingStyleVariable), readProfileAddressingStyle(), "auto"))
	if style != "auto" && style != "path" && style != "virtual" {
		return "", fmt.Errorf("%s or the profile's s3.addressing_style is %q, expected auto, path or virtual", addressingStyleVariable, style)
	}
	return style, nil
}

func readProfileAddressingStyle() string {
	environment, _ := config.NewEnvConfig() // LoadDefaultConfig has reported its errors.
	file, err := ini.LoadSources(ini.LoadOptions{AllowNestedValues: true, SkipUnrecognizableLines: true},
		cmp.Or(environment.SharedConfigFile, config.DefaultSharedConfigFilename()))
	if err != nil {
		return ""
	}
	profile := cmp.Or(environment.SharedConfigProfile, config.DefaultSharedConfigProfile)
	section := "profile " + profile
	if profile == config.DefaultSharedConfigProfile && !file.HasSection(section) {
		section = profile
	}
	for _, line := range file.Section(section).Key("s3").NestedValues() {
		if key, value, _ := strings.Cut(line, "="); strings.TrimSpace(key) == "addressing_style" {
			return strings.TrimSpace(value)
		}
	}
	return ""
}

// findFirstKey returns the first key that starts with prefix, or "". If the store
// says that the bucket is in another region, the client switches to that region.
func (c *bucketClient) findFirstKey(ctx context.Context, prefix string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	input := &s3.ListObjectsV2Input{Bucket: &c.bucket, Prefix: &prefix, MaxKeys: aws.Int32(1)}
	page, err := c.ListObjectsV2(ctx, input)
	if failure, hasResponse := errors.AsType[*awshttp.ResponseError](err); hasResponse && failure.Response.Header.Get("X-Amz-Bucket-Region") != "" {
		c.Client = s3.New(c.Options(), func(o *s3.Options) { o.Region = failure.Response.Header.Get("X-Amz-Bucket-Region") })
		page, err = c.ListObjectsV2(ctx, input)
	}
	switch {
	case err != nil && c.credentialErr != nil:
		return "", fmt.Errorf("%w; the request was unsigned, because no AWS credentials were found: %w", err, c.credentialErr)
	case err != nil || len(page.Contents) == 0:
		return "", err
	}
	return aws.ToString(page.Contents[0].Key), nil
}
