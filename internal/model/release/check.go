package release

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
)

const (
	defaultCheckTimeout = 2 * time.Minute
	// quotedLength is the number of a response's or a pattern's characters in an error.
	quotedLength = 120
)

// Check is a request that a version must answer as expected before it serves.
type Check struct {
	Name    string  `yaml:"name"`
	Request Request `yaml:"request"`
	// Expect must match, and Forbid must not match, a part of the answer's text.
	Expect *regexp.Regexp `yaml:"expect"`
	Forbid *regexp.Regexp `yaml:"forbid"`
	// ExpectBody must match a part of the response's JSON.
	ExpectBody *regexp.Regexp `yaml:"expect_body"`
	Timeout    time.Duration  `yaml:"timeout"`
}

func (c Check) validate() error {
	switch {
	case c.Name == "":
		return errors.New("name is required")
	case c.Request.HasField("messages") == c.Request.HasField("prompt"):
		return errors.New("request must have either messages or prompt")
	case c.Expect == nil && c.Forbid == nil && c.ExpectBody == nil:
		return errors.New("expect, forbid or expect_body is required")
	case slices.ContainsFunc([]*regexp.Regexp{c.Expect, c.Forbid, c.ExpectBody}, isEmptyPattern):
		return errors.New("an empty pattern matches every response")
	case c.Timeout < 0:
		return fmt.Errorf("timeout %v must not be negative", c.Timeout)
	}
	if _, err := openaiwire.ParseRequest(c.GetEndpoint(), c.Request, math.MaxInt32); err != nil {
		return fmt.Errorf("request: %w", err)
	}
	return nil
}

func isEmptyPattern(pattern *regexp.Regexp) bool { return pattern != nil && pattern.String() == "" }

// GetEndpoint returns the endpoint that the request's fields imply.
func (c Check) GetEndpoint() workerv1.Endpoint {
	if c.Request.HasField("messages") {
		return workerv1.Endpoint_ENDPOINT_CHAT_COMPLETIONS
	}
	return workerv1.Endpoint_ENDPOINT_COMPLETIONS
}

// GetTimeout returns the limit on the check's request.
func (c Check) GetTimeout() time.Duration { return cmp.Or(c.Timeout, defaultCheckTimeout) }

// CheckResponse compares a response's text and JSON body with the patterns.
func (c Check) CheckResponse(text string, body []byte) error {
	switch {
	case c.Expect != nil && !c.Expect.MatchString(text):
		return fmt.Errorf("expected `%s`, got %#.*q", abbreviatePattern(c.Expect), quotedLength, text)
	case c.Forbid != nil && c.Forbid.MatchString(text):
		return fmt.Errorf("the forbidden `%s` matches %#.*q", abbreviatePattern(c.Forbid), quotedLength, c.Forbid.FindString(text))
	case c.ExpectBody != nil && !c.ExpectBody.Match(body):
		var response struct {
			Choices json.RawMessage `json:"choices"`
		}
		_ = json.Unmarshal(body, &response)
		return fmt.Errorf("expected `%s` in the body, got the choices %#.*q", abbreviatePattern(c.ExpectBody), quotedLength, string(response.Choices))
	}
	return nil
}

func abbreviatePattern(pattern *regexp.Regexp) string {
	if start := fmt.Sprintf("%.*s", quotedLength, pattern); start != pattern.String() {
		return start + "..."
	}
	return pattern.String()
}
