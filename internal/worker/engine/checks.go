package engine

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/model/release"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
)

// WrongAnswerError is a failed probe or check that another load would fail too.
type WrongAnswerError struct{ error }

// RunChecks sends checks to instance, up to concurrency at once, and reports the first that fails.
func RunChecks(ctx context.Context, instance Instance, checks []release.Check, concurrency int) error {
	failures := make([]error, len(checks))
	var group errgroup.Group
	group.SetLimit(concurrency)
	for index, check := range checks {
		group.Go(func() error {
			if err := runCheck(ctx, instance, check); err != nil {
				failures[index] = fmt.Errorf("check %#.120q: %w", check.Name, err)
			}
			return nil
		})
	}
	_ = group.Wait()
	if failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil }); len(failures) == 0 {
		return nil
	}
	// A check that timed out or was canceled must not hide a wrong answer.
	index := slices.IndexFunc(failures, func(err error) bool { return errors.As(err, new(WrongAnswerError)) })
	return fmt.Errorf("%w (%d of %d checks failed)", failures[max(index, 0)], len(failures), len(checks))
}

func runCheck(ctx context.Context, instance Instance, check release.Check) error {
	changes := []openaiwire.Member{{Name: "stream"}, {Name: "stream_options"}}
	if !check.Request.HasField("temperature") {
		changes = append(changes, openaiwire.Member{Name: "temperature", Value: "0"})
	}
	request, requestError := NewLocalRequest(check.GetEndpoint(), openaiwire.AppendEditedObject(nil, string(check.Request), changes...))
	if requestError != nil {
		return WrongAnswerError{requestError}
	}
	ctx, cancel := context.WithTimeout(ctx, check.GetTimeout())
	defer cancel()
	body, end, err := ReadResponse(ctx, instance, request)
	if err != nil {
		return fmt.Errorf("no response within its timeout of %v", check.GetTimeout())
	}
	if err := convertFailure(end); err != nil {
		return err
	}
	if err := check.CheckResponse(extractText(body), body); err != nil {
		return WrongAnswerError{err}
	}
	return nil
}

// convertFailure returns nil if end is a success. The error quotes the engine.
func convertFailure(end *workerv1.End) error {
	if end.GetErrorCode() == workerv1.ErrorCode_ERROR_CODE_UNSPECIFIED {
		return nil
	}
	err := errors.New(DescribeFailure(end))
	if end.GetStatus() == http.StatusBadRequest {
		return WrongAnswerError{err}
	}
	return err
}

// NewLocalRequest returns a request that no router has admitted, and so has no epoch.
func NewLocalRequest(endpoint workerv1.Endpoint, body []byte) (*workerv1.Request, *openaiwire.RequestError) {
	parsed, err := openaiwire.ParseRequest(endpoint, body, math.MaxInt32)
	return &workerv1.Request{
		Endpoint: endpoint, Body: body, MaxTokens: uint32(parsed.MaxTokens), IsStreamed: parsed.IsStreamed, IncludesUsage: parsed.IncludeUsage,
		ResponseId: rand.Text(), ModelName: parsed.Model, CreatedAt: time.Now().Unix(),
	}, err
}
