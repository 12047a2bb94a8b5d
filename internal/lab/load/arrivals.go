package load

import (
	"context"
	"math"
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/lab/history"
)

const (
	// rateSampleInterval is the longest time for which a rate is taken as constant.
	rateSampleInterval = 20 * time.Millisecond
	// probeFailureDelay keeps a probe from spinning while every site refuses.
	probeFailureDelay = 10 * time.Millisecond
	// probeTimeout keeps a silent site from blocking a probe.
	probeTimeout          = 2 * time.Second
	probePromptTokenCount = 8
	// These IDs are outside every population.
	invalidClientID    history.ClientID = maxPopulationCount + 1
	firstProbeClientID                  = invalidClientID + 1
)

// arrivalProcess is a gamma renewal process with a time-varying rate: an arrival
// occurs when the integral of the rate reaches a gamma sample of mean 1.
type arrivalProcess struct {
	random  *rand.Rand
	cv      float64
	getRate func(elapsed time.Duration) float64
	elapsed time.Duration
	// remainingIntegral is what the rate must still integrate to before the next arrival.
	remainingIntegral float64
}

// advance increases p.elapsed by at most rateSampleInterval, and reports
// whether a request arrives then.
func (p *arrivalProcess) advance() bool {
	rate := p.getRate(p.elapsed)
	if integral := rate * rateSampleInterval.Seconds(); integral <= p.remainingIntegral {
		p.remainingIntegral -= integral
		p.elapsed += rateSampleInterval
		return false
	}
	p.elapsed += time.Duration(p.remainingIntegral / rate * float64(time.Second))
	p.remainingIntegral = sampleUnitGamma(p.random, p.cv)
	return true
}

// computeRate returns a site's arrival rate in requests/s.
func (g *Generator) computeRate(home *site, elapsed time.Duration) float64 {
	modulation := g.config.Modulation
	phase := float64(elapsed)/float64(modulation.Period) + float64(home.index)/float64(len(g.sites))
	rate := home.baseRate * *home.rateFactor.Load() * (1 + modulation.Amplitude*math.Sin(2*math.Pi*phase))
	for _, surge := range g.config.Surges {
		if (surge.Site == "" || surge.Site == home.name) && elapsed >= surge.Start && elapsed < surge.Start+surge.Duration {
			rate *= surge.Factor
		}
	}
	return rate
}

// runSiteArrivals calls start at each of a site's arrivals until ctx ends.
func (g *Generator) runSiteArrivals(ctx context.Context, home *site, start func(*request)) {
	random := rand.New(rand.NewPCG(g.config.Seed, xxhash.Sum64String(string(home.name))))
	getRate := func(elapsed time.Duration) float64 { return g.computeRate(home, elapsed) }
	g.runArrivals(ctx, random, getRate, func(scheduledAt history.Time) { start(g.sampleRequest(random, g.mix, home, scheduledAt)) })
}

// runInvalidClient calls start for each request of Config.InvalidRate until ctx ends.
func (g *Generator) runInvalidClient(ctx context.Context, start func(*request)) {
	random := rand.New(rand.NewPCG(g.config.Seed, math.MaxUint64))
	g.runArrivals(ctx, random, func(time.Duration) float64 { return g.config.InvalidRate }, func(scheduledAt history.Time) {
		next := g.sampleRequest(random, g.mix, g.sites[random.IntN(len(g.sites))], scheduledAt)
		next.IsInvalid, next.sessionRandom = true, nil
		if g.config.ClientIDs.Fraction > 0 {
			next.Client = invalidClientID
		}
		start(next)
	})
}

// runArrivals calls handleArrival until ctx ends. The schedule never depends on
// responses or on how late this loop runs.
func (g *Generator) runArrivals(ctx context.Context, random *rand.Rand, getRate func(time.Duration) float64, handleArrival func(scheduledAt history.Time)) {
	process := arrivalProcess{random: random, cv: g.config.ArrivalCV, getRate: getRate, remainingIntegral: random.Float64()}
	startedAt := g.clock.now()
	for ctx.Err() == nil {
		hasArrival := process.advance()
		scheduledAt := startedAt.Add(process.elapsed)
		if delay := scheduledAt.Sub(g.clock.now()); delay > 0 {
			err := backoff.Sleep(ctx, delay)
			if err != nil {
				return
			}
		}
		if hasArrival {
			handleArrival(scheduledAt)
		}
	}
}

func (g *Generator) sampleRequest(random *rand.Rand, mix requestMix, home *site, scheduledAt history.Time) *request {
	class := mix.sampleClass(random)
	sampled, bodyRandom := &request{site: home, class: class.RequestClass}, random
	if class.DistinctCount > 0 {
		bodyRandom = rand.New(rand.NewPCG(g.config.Seed, random.Uint64N(uint64(class.DistinctCount))))
	}
	hopsSites := random.Float64() < g.config.Clients.HopFraction && len(g.sites) > 1
	if hopsSites {
		sampled.site = g.sites[(home.index+1+random.IntN(len(g.sites)-1))%len(g.sites)]
	}
	sampled.Request = history.Request{
		ID:          g.lastRequestID.Add(1),
		ScheduledAt: scheduledAt,
		ClientSite:  sampled.site.name,
		Prompt: history.Prompt{
			Conversation:    uint32(xxhash.Sum64String(string(home.name))) + uint32(g.conversationWeights.sampleIndex(bodyRandom)),
			Turn:            bodyRandom.Uint32(),
			TokenCount:      class.PromptTokens.sampleTokenCount(bodyRandom),
			IsCompletion:    class.IsCompletion,
			HasSystemPrompt: g.config.HasSystemPrompt,
		},
		MaxTokens:    class.OutputTokens.sampleTokenCount(bodyRandom),
		IsUnstreamed: class.IsUnstreamed,
	}
	if class.Session != nil {
		class.Session.startSession(random, class.applicationWeights, sampled)
	}
	if class.replay != nil {
		class.replay.applyNextRecord(random, home.name, sampled)
	}
	hasClientID := g.config.ClientIDs.Fraction > 0 && random.Float64() < g.config.ClientIDs.Fraction
	if hasClientID {
		sampled.Client = history.ClientID(1 + g.clientWeights.sampleIndex(random))
	}
	if g.config.RegionalFraction > 0 && random.Float64() < g.config.RegionalFraction {
		sampled.Region = sampled.site.region
	}
	if !class.IsUnstreamed {
		sampled.firstTokenTimeout = g.config.Clients.FirstTokenTimeout
	}
	g.sampleCancellation(random, sampled)
	return sampled
}

func (g *Generator) sampleCancellation(random *rand.Rand, sampled *request) {
	sampled.cancelTokenCount = 0
	if !sampled.IsUnstreamed && random.Float64() < g.config.Clients.CancelFraction {
		sampled.cancelTokenCount = 1 + random.IntN(sampled.MaxTokens)
	}
}

// runProbe calls send for a one-token request to each site in turn until ctx
// ends. Each request starts as soon as the previous one has returned, which is
// the tightest test of epoch order. In mixed traffic, every second probe has a client ID.
func (g *Generator) runProbe(ctx context.Context, probeIndex int, send func(*request) history.Outcome) {
	random := rand.New(rand.NewPCG(g.config.Seed, uint64(probeIndex)))
	var client history.ClientID
	if fraction := g.config.ClientIDs.Fraction; fraction == 1 || fraction > 0 && probeIndex%2 == 1 {
		client = firstProbeClientID + history.ClientID(probeIndex)
	}
	for siteIndex := probeIndex * len(g.sites) / g.config.ProbeCount; ctx.Err() == nil; siteIndex++ {
		target := g.sites[siteIndex%len(g.sites)]
		outcome := send(&request{site: target, firstTokenTimeout: probeTimeout, Request: history.Request{
			ID:          g.lastRequestID.Add(1),
			ScheduledAt: g.clock.now(),
			ClientSite:  target.name,
			Prompt:      history.Prompt{Turn: random.Uint32(), TokenCount: probePromptTokenCount, HasSystemPrompt: g.config.HasSystemPrompt},
			Client:      client,
			MaxTokens:   1,
			IsProbe:     true,
		}})
		if outcome.IsFailure() {
			_ = backoff.Sleep(ctx, probeFailureDelay) // The loop checks ctx.
		}
	}
}
