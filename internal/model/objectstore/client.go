package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/logging"
	"gopkg.in/ini.v1"

	"github.com/gulmora/gulmora/internal/net/resolver"
)

const (
	defaultRegion           = "us-east-1"
	addressingStyleVariable = "AWS_S3_ADDRESSING_STYLE"
	// These outlast about 30 s of throttling. AWS_MAX_ATTEMPTS replaces the count.
	maxRequestAttempts = 12
	maxRequestBackoff  = 3 * time.Second
	// readTimeout replaces a silent connection before a push's default stall timeout of 30 s.
	readTimeout = 20 * time.Second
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
		if buildable, isBuildable := o.HTTPClient.(*awshttp.BuildableClient); isBuildable {
			o.HTTPClient = buildable.WithReadTimeout(readTimeout).WithTransportOptions(func(transport *http.Transport) {
				transport.DialContext = resolver.Default.NewDialFunc(buildable.GetDialer())
				// The default of 10 would close most connections between their requests.
				transport.MaxIdleConns, transport.MaxIdleConnsPerHost = maxPageCount, maxPageCount
			})
		}
		o.Retryer = retry.NewStandard(func(retries *retry.StandardOptions) {
			// The default quota of retries is shared by all reads, so a throttled push would exhaust it.
			retries.MaxAttempts, retries.MaxBackoff, retries.RateLimiter = maxRequestAttempts, maxRequestBackoff, ratelimit.None
		})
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
	input := s3.ListObjectsV2Input{Bucket: &c.bucket, Prefix: &prefix, MaxKeys: aws.Int32(1)}
	var firstKey string
	visit := func(objects []types.Object) (isDone bool, err error) {
		firstKey = aws.ToString(objects[0].Key)
		return true, nil
	}
	err := c.visitPages(ctx, input, visit)
	if failure, hasResponse := errors.AsType[*awshttp.ResponseError](err); hasResponse && failure.Response.Header.Get("X-Amz-Bucket-Region") != "" {
		c.Client = s3.New(c.Options(), func(o *s3.Options) { o.Region = failure.Response.Header.Get("X-Amz-Bucket-Region") })
		err = c.visitPages(ctx, input, visit)
	}
	if err != nil && c.credentialErr != nil {
		return "", fmt.Errorf("%w; the request was unsigned, because no AWS credentials were found: %w", err, c.credentialErr)
	}
	return firstKey, err
}

// visitPages calls visit for each page of a listing that is not empty. An empty page need not be the last.
func (c *bucketClient) visitPages(ctx context.Context, input s3.ListObjectsV2Input, visit func([]types.Object) (isDone bool, err error)) error {
	for {
		pageContext, cancel := context.WithTimeout(ctx, requestTimeout)
		page, err := c.ListObjectsV2(pageContext, &input)
		cancel()
		isDone := false
		if err == nil && len(page.Contents) > 0 {
			isDone, err = visit(page.Contents)
		}
		if err != nil || isDone || !aws.ToBool(page.IsTruncated) {
			return err
		}
		if token := aws.ToString(page.NextContinuationToken); token == "" || token == aws.ToString(input.ContinuationToken) {
			return errors.New("the store truncated the listing, and sent no new continuation token")
		}
		input.ContinuationToken = page.NextContinuationToken
	}
}
