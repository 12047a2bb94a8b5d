// Package client calls the control group for nodes and operators.
package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/net/transport"
)

const (
	// hedgeDelay is how long a call waits for the preferred control node before
	// it also asks the others. It exceeds a wide-area round trip, a batch interval and a commit.
	hedgeDelay = time.Second
	// occasionalHedgeDelay exceeds the nine round trips of a registration: two handshakes, the call, the probe of the address, the forwarding and a commit.
	occasionalHedgeDelay = 3 * time.Second
	hedgeStepCount       = 4
	attemptTimeout       = 5 * time.Second
	// retryTimeout bounds a call with all its retries. It covers several elections.
	retryTimeout = 30 * time.Second
	// forwardingPeriod is how long calls go through a follower after the leader did not respond.
	forwardingPeriod = 10 * time.Second
)

// ErrUnavailable reports that no control node responded for a leader. A command
// that fails with it may still apply.
var ErrUnavailable = errors.New("the control group is unavailable")

// Client finds the leader and calls it, through a follower if necessary. It is
// safe for concurrent use.
type Client struct {
	// GetEpochRecord, if set before the first call, supplies the record that each watch reports.
	GetEpochRecord func() *controlv1.EpochRecord
	// OnRecovery, if set before the first call, is called whenever a watch finds the group in recovery, or with a state that may lack earlier entries. It must not block.
	OnRecovery func()

	// retry spaces the attempts of a call while the group is unavailable.
	retry backoff.Backoff
	wait  RetryWait
	// isOccasional is true for the result of NewOccasional.
	isOccasional bool

	dialer       *transport.Dialer
	controlAdded wakeup.Signal
	configured   []core.Member

	mutex       sync.Mutex
	controls    []core.Member
	preferred   core.NodeName // Empty until a control node has responded.
	respondedAt time.Time
	// unresponsive is the last preferred node that another one responded before.
	unresponsive   core.NodeName
	unresponsiveAt time.Time
	// pendingRenewalCounts is keyed by the base URL of a control node.
	pendingRenewalCounts map[string]int
}

// New returns a Client that contacts controls. WatchDesiredState and
// GetDesiredState replace them with the registered control nodes.
func New(dialer *transport.Dialer, controls []core.Member) *Client {
	return &Client{
		retry:  backoff.Backoff{Min: 50 * time.Millisecond, Max: 250 * time.Millisecond},
		wait:   func(ctx context.Context, _, delay time.Duration) error { return backoff.Sleep(ctx, delay) },
		dialer: dialer, controlAdded: wakeup.NewSignal(), configured: controls, controls: controls, pendingRenewalCounts: map[string]int{},
	}
}

// RetryWait sleeps for about delay, or longer, after an attempt that failed within attemptDuration. It returns ctx's error.
type RetryWait func(ctx context.Context, attemptDuration, delay time.Duration) error

// NewOccasional returns a Client for a call that thousands of nodes make at once, each without a connection. It begins at a random
// control node, retries slowly, and tries the next node only in its next attempt if one answers that it has no leader.
func NewOccasional(dialer *transport.Dialer, controls []core.Member, wait RetryWait) *Client {
	client := New(dialer, controls)
	client.retry, client.wait, client.isOccasional = backoff.Backoff{Min: time.Second, Max: 2 * time.Second}, wait, true
	if len(controls) > 0 {
		client.preferred = controls[rand.IntN(len(controls))].Name
	}
	return client
}

func (c *Client) getHedgeDelay() time.Duration {
	if c.isOccasional {
		return occasionalHedgeDelay
	}
	return hedgeDelay
}

// Dialer returns the client's dialer, for calls to other nodes with the same credential.
func (c *Client) Dialer() *transport.Dialer { return c.dialer }

// setControls makes registered the control nodes to contact. It keeps their configured addresses, which are
// the right ones after a move or a restore, and every address of leader, which can lead after its removal.
func (c *Client) setControls(registered []core.Member, leader core.NodeName) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	controls := slices.Clone(registered)
	for _, known := range slices.Concat(c.configured, c.controls) {
		isRegistered := slices.ContainsFunc(registered, func(control core.Member) bool { return control.Name == known.Name })
		if (known.Name == leader || isRegistered && slices.Contains(c.configured, known)) && !slices.Contains(controls, known) {
			controls = append(controls, known)
		}
	}
	c.controls = controls
}

// AddControl adds a control node to contact until the next registry arrives. It has no
// effect while the known ones respond, so a deposed leader cannot divert the calls.
func (c *Client) AddControl(control core.Member) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.respondedAt) > attemptTimeout && !slices.Contains(c.controls, control) {
		c.controls = append(slices.Clip(c.controls), control)
		c.controlAdded.Notify()
	}
}

// listControls returns the control nodes, and the name of the preferred one if that is among them.
func (c *Client) listControls() ([]core.Member, core.NodeName) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if slices.ContainsFunc(c.controls, func(control core.Member) bool { return control.Name == c.preferred }) {
		return c.controls, c.preferred
	}
	return c.controls, ""
}

// SetPreferred selects the control node that calls try first.
func (c *Client) SetPreferred(name core.NodeName) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.preferred = name
}

// recordResponse prefers leader, unless it was recently reachable only through responder.
func (c *Client) recordResponse(preferred, responder, leader core.NodeName) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if responder != preferred {
		c.unresponsive, c.unresponsiveAt = preferred, time.Now()
	}
	c.preferred, c.respondedAt = leader, time.Now()
	if leader == c.unresponsive && time.Since(c.unresponsiveAt) < forwardingPeriod {
		c.preferred = responder
	}
}

// unaryCall is one idempotent RPC to the control node at baseURL.
type unaryCall[Response any] func(ctx context.Context, httpClient connect.HTTPClient, baseURL string) (*connect.Response[Response], error)

// callHedged calls the preferred control node, then all others if it fails or
// is slow, and returns the first definite result. serverWait is how long the
// server may hold the request, and timeout how much longer the call may take.
func callHedged[Response any](ctx context.Context, client *Client, serverWait, timeout time.Duration, call unaryCall[Response]) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, serverWait+timeout)
	hedge, startHedge := context.WithCancel(ctx)
	go func() {
		// A pause of this process ends only one step, and so does not make the preferred node look slow.
		for range hedgeStepCount {
			_ = backoff.Sleep(hedge, (serverWait+client.getHedgeDelay())/hedgeStepCount)
		}
		startHedge()
	}()
	defer startHedge()
	defer cancel() // Runs first, so that calls that are still waiting never start.

	type result struct {
		control  core.NodeName
		response *connect.Response[Response]
		err      error
	}
	controls, preferred := client.listControls()
	results := make(chan result, len(controls))
	preferredIndex := slices.IndexFunc(controls, func(control core.Member) bool { return control.Name == preferred })
	for index, control := range controls {
		go func() {
			if preferred != "" && index != preferredIndex {
				<-hedge.Done()
			}
			outcome := result{control: control.Name, err: ctx.Err()}
			if outcome.err == nil {
				httpClient, baseURL := client.dialer.HTTPClient(control)
				outcome.response, outcome.err = call(ctx, httpClient, baseURL)
			}
			results <- outcome
		}()
	}

	failures := []error{ErrUnavailable}
	for range controls {
		outcome := <-results
		if outcome.err == nil {
			client.recordResponse(preferred, outcome.control, core.NodeName(outcome.response.Header().Get(controlapi.LeaderHeader)))
			return outcome.response.Msg, nil
		}
		if rejection, ok := asRejection(outcome.err); ok {
			return nil, rejection
		}
		failures = append(failures, fmt.Errorf("%s: %w", outcome.control, outcome.err))
		if client.isOccasional && outcome.control == preferred && hedge.Err() == nil && connect.IsWireError(outcome.err) {
			client.SetPreferred(controls[(preferredIndex+1)%len(controls)].Name)
			break
		}
		startHedge()
	}
	return nil, errors.Join(failures...)
}

// callWithRetry repeats callHedged while the group is unavailable, for up to retryTimeout.
func callWithRetry[Response any](ctx context.Context, client *Client, serverWait time.Duration, call unaryCall[Response]) (*Response, error) {
	retry := client.retry
	for start := time.Now(); ; {
		attemptStart := time.Now()
		response, err := callHedged(ctx, client, serverWait, attemptTimeout, call)
		if !errors.Is(err, ErrUnavailable) || time.Since(start) >= retryTimeout {
			return response, err
		}
		if waitErr := client.wait(ctx, time.Since(attemptStart), retry.Next()); waitErr != nil {
			return nil, errors.Join(err, waitErr)
		}
	}
}

// RejectionError is a control node's definite refusal of a request.
type RejectionError struct{ cause *connect.Error }

func (e RejectionError) Error() string { return e.cause.Message() }

// Unwrap returns the error that has the Connect code.
func (e RejectionError) Unwrap() error { return e.cause }

func asRejection(err error) (RejectionError, bool) {
	cause, ok := errors.AsType[*connect.Error](err)
	retryableCodes := []connect.Code{connect.CodeUnavailable, connect.CodeDeadlineExceeded, connect.CodeCanceled}
	return RejectionError{cause}, ok && connect.IsWireError(err) && !slices.Contains(retryableCodes, cause.Code())
}
