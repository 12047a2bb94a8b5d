// Package load generates open-loop traffic for the client API and records a
// history of every attempt.
//
// Each open request costs one goroutine, one HTTP/1.1 connection or HTTP/2 stream,
// and two small buffers. Received text is hashed as it arrives and is not retained.
package load

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/lab/history"
)

const epochPollInterval = 10 * time.Millisecond

// Generator runs the traffic of one Config against one Target.
type Generator struct {
	config              Config
	clock               monotonicClock
	sites               siteList
	encoder             requestEncoder
	mix                 requestMix
	groupMixes          map[string]requestMix
	conversationWeights cumulativeWeights
	clientWeights       cumulativeWeights
	lastRequestID       atomic.Uint64
	openRequestCount    atomic.Int64
}

// New validates config against target.
func New(config Config, target Target) (*Generator, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	sites, err := newSiteList(config, target)
	if err != nil {
		return nil, err
	}
	mix, err := newRequestMix(config.Mix)
	if err != nil {
		return nil, err
	}
	groupMixes := map[string]requestMix{}
	for _, group := range config.Groups {
		if groupMixes[group.Name] = mix; len(group.Mix) > 0 {
			if groupMixes[group.Name], err = newRequestMix(group.Mix); err != nil {
				return nil, err
			}
		}
		if group.Key != nil && target.GroupKeys[group.Name] == "" {
			return nil, fmt.Errorf("group %s has its own key: create it, and pass --group-key %[1]s=SECRET", group.Name)
		}
	}
	encoder, err := newRequestEncoder(target, config.ClientIDs.PlainKeyFraction)
	if err != nil {
		return nil, err
	}
	config.Seed = cmp.Or(config.Seed, rand.Uint64())
	return &Generator{
		config:              config,
		clock:               monotonicClock{origin: time.Now()},
		sites:               sites,
		encoder:             encoder,
		conversationWeights: newZipfWeights(config.Conversations),
		clientWeights:       newZipfWeights(config.ClientIDs.Population),
		mix:                 mix,
		groupMixes:          groupMixes,
	}, nil
}

// Run generates arrivals until ctx ends, waits up to Config.DrainTimeout for open
// requests, cancels the rest, and completes the history at historyPath.
func (g *Generator) Run(ctx context.Context, historyPath string) error {
	writer, err := history.Create(historyPath)
	if err != nil {
		return err
	}
	requestContext, cancelRequests := context.WithCancel(context.WithoutCancel(ctx))
	defer cancelRequests()
	arrivalContext, stopArrivals := context.WithCancel(ctx)
	defer stopArrivals()
	save := func(record *history.Record) {
		// writer.Close returns the error.
		if err := writer.Write(record); err != nil {
			stopArrivals()
			cancelRequests()
		}
	}
	send := func(next *request) history.Outcome { return g.sendRequest(requestContext, next, save) }

	var running sync.WaitGroup
	start := func(next *request) {
		running.Go(func() {
			for ; next != nil; next = g.waitForNextTurn(arrivalContext, next) {
				send(next)
			}
		})
	}
	if g.config.InvalidRate > 0 {
		running.Go(func() { g.runInvalidClient(arrivalContext, start) })
	}
	for _, group := range g.config.Groups {
		running.Go(func() { g.runGroup(arrivalContext, group, start) })
	}
	for _, home := range g.sites {
		running.Go(func() { g.runSiteArrivals(arrivalContext, home, start) })
		for _, router := range home.routers {
			running.Go(func() { router.runHealthChecks(arrivalContext, g.config.Clients.HealthCheckInterval) })
		}
	}
	for probeIndex := range g.config.ProbeCount {
		running.Go(func() { g.runProbe(arrivalContext, probeIndex, send) })
	}

	<-arrivalContext.Done()
	drainTimer := time.AfterFunc(g.config.DrainTimeout, cancelRequests)
	running.Wait()
	drainTimer.Stop()
	g.sites.closeConnections()
	return writer.Close()
}

// SetRateFactor multiplies the configured rate of one site, or of all sites if
// name is empty. It replaces the previous factor.
func (g *Generator) SetRateFactor(name core.SiteName, factor float64) {
	for _, candidate := range g.sites {
		if name == "" || candidate.name == name {
			candidate.rateFactor.Store(&factor)
		}
	}
}

// WaitForEpoch blocks until each named site has returned a token at epoch or
// higher from one of its own workers.
func (g *Generator) WaitForEpoch(ctx context.Context, epoch core.Epoch, names []core.SiteName) error {
	for _, name := range names {
		required, err := g.sites.find(name)
		if err != nil {
			return err
		}
		for core.Epoch(required.highestLocalEpoch.Load()) < epoch {
			if err := backoff.Sleep(ctx, epochPollInterval); err != nil {
				return fmt.Errorf("wait for a token at epoch %d from a worker of %s: %w", epoch, name, err)
			}
		}
	}
	return nil
}

// monotonicClock produces history times that steps of the wall clock do not affect.
type monotonicClock struct{ origin time.Time }

func (c monotonicClock) now() history.Time {
	return history.TimeOf(c.origin).Add(time.Since(c.origin))
}
