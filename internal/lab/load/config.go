package load

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/lab/history"
)

// Limits on a Config.
const (
	maxRate            = 1e6
	maxCV              = 20
	maxPopulationCount = 10_000_000
	maxDuration        = 12 * time.Hour
	maxPaddingSize     = 64 * units.MiB
	maxDistinctCount   = 1000
)

// Config describes traffic. docs/configuration/traffic.yaml documents each key.
type Config struct {
	// Seed fixes arrivals, prompts and lengths. 0 draws a new seed for each run.
	Seed uint64 `yaml:"seed"`
	// Rate is in requests/s, divided evenly among the sites not in SiteRates.
	Rate      float64                   `yaml:"rate"`
	SiteRates map[core.SiteName]float64 `yaml:"site_rates"`
	// ArrivalCV is the coefficient of variation of the gamma-distributed
	// interarrival times: 0 is periodic and 1 is Poisson.
	ArrivalCV  float64        `yaml:"arrival_cv"`
	Modulation Modulation     `yaml:"modulation"`
	Surges     []Surge        `yaml:"surges"`
	Mix        []RequestClass `yaml:"mix"`
	// Conversations is each site's population of conversations.
	Conversations Population `yaml:"conversations"`
	ClientIDs     ClientIDs  `yaml:"client_ids"`
	// RegionalFraction of the main traffic to a site with a region uses that region's API key, and is retried only there.
	RegionalFraction float64 `yaml:"regional_fraction"`
	Groups           []Group `yaml:"groups"`
	// HasSystemPrompt starts every chat request with history.SystemPrompt.
	HasSystemPrompt bool `yaml:"system_prompt"`
	// InvalidRate is the requests/s of one more client, whose requests engines reject.
	InvalidRate float64 `yaml:"invalid_rate"`
	Clients     Clients `yaml:"clients"`
	// ProbeCount is the number of closed-loop clients that send one-token
	// requests to each site in turn.
	ProbeCount int `yaml:"probes"`
	// DrainTimeout is how long open requests may run after the last arrival.
	DrainTimeout time.Duration `yaml:"drain_timeout"`
	// MaxOpenRequests bounds memory. An arrival past it is recorded as a failure.
	MaxOpenRequests int `yaml:"max_open_requests"`
}

// Modulation multiplies each site's rate by 1 + Amplitude*sin(2*pi*t/Period),
// with the sites' phases spread evenly over the period.
type Modulation struct {
	Amplitude float64       `yaml:"amplitude"`
	Period    time.Duration `yaml:"period"`
}

// Surge multiplies the rate of Site, or of all sites if it is empty, by Factor.
type Surge struct {
	Site     core.SiteName `yaml:"site"`
	Start    time.Duration `yaml:"start"`
	Duration time.Duration `yaml:"duration"`
	Factor   float64       `yaml:"factor"`
}

// RequestClass is one component of the traffic mixture.
type RequestClass struct {
	// Weight is the relative frequency; 0 means 1.
	Weight       float64 `yaml:"weight"`
	PromptTokens Length  `yaml:"prompt_tokens"`
	OutputTokens Length  `yaml:"output_tokens"`
	IsCompletion bool    `yaml:"completions_api"`
	IsUnstreamed bool    `yaml:"unstreamed"`
	IsCompressed bool    `yaml:"gzip"`
	// PaddingSize spaces follow the body's JSON.
	PaddingSize units.Bytes `yaml:"padding"`
	// DistinctCount, unless 0, is the number of different bodies. Each is encoded once, so that
	// large bodies cost the generator less than they cost a router.
	DistinctCount int `yaml:"distinct"`
	// A class has at most one of DistinctCount, Session and Trace. A Trace replaces the lengths.
	Session *Session `yaml:"session"`
	Trace   *Trace   `yaml:"trace"`
}

// Length is a lognormal distribution of token counts. CV 0 is a constant.
type Length struct {
	Mean float64 `yaml:"mean"`
	CV   float64 `yaml:"cv"`
	// Max clamps each sample; 0 means history.MaxTokenCount.
	Max int `yaml:"max"`
}

// ClientIDs describes the requests that name their end user. All sites and all
// generators draw from the same IDs.
type ClientIDs struct {
	// Fraction of the requests have an ID.
	Fraction float64 `yaml:"fraction"`
	// PlainKeyFraction of those use Target.APIKey, and the others Target.ClientIDAPIKey if it is set.
	PlainKeyFraction float64 `yaml:"plain_key_fraction"`
	Population       `yaml:",inline"`
}

// Population has Count members. The one of rank k is drawn in proportion to 1/k^ZipfExponent.
type Population struct {
	Count        int     `yaml:"count"`
	ZipfExponent float64 `yaml:"zipf_exponent"`
}

// Clients describes the behavior of clients.
type Clients struct {
	// UsesHTTP2 multiplexes streams over HTTP/2, with prior knowledge for http URLs.
	// ReadInterval then has no effect.
	UsesHTTP2 bool `yaml:"http2"`
	// HopFraction of requests go to a site other than their conversation's.
	HopFraction float64 `yaml:"hop_fraction"`
	// CancelFraction of streams are closed after a random number of tokens.
	CancelFraction float64 `yaml:"cancel_fraction"`
	// FirstTokenTimeout ends a streamed attempt that has no token yet; 0 is none.
	FirstTokenTimeout time.Duration `yaml:"first_token_timeout"`
	ConnectTimeout    time.Duration `yaml:"connect_timeout"`
	// StallTimeout is the time without a token after which a request counts as
	// having neither finished nor failed.
	StallTimeout time.Duration `yaml:"stall_timeout"`
	// RetryCount limits further attempts, each at another site, after a failure
	// that precedes the first token.
	RetryCount int           `yaml:"retries"`
	RetryDelay time.Duration `yaml:"retry_delay"`
	// RetriesOnlyUnreachable restricts retries to attempts that got no response, as at a lost site.
	RetriesOnlyUnreachable bool `yaml:"retry_only_unreachable"`
	// Failover maps a site to the one that its clients try next. The default is
	// a random site.
	Failover map[core.SiteName]core.SiteName `yaml:"failover"`
	// SourceIPs maps a site to the local address of its clients, at whichever site they connect.
	SourceIPs map[core.SiteName]netip.Addr `yaml:"source_ips"`
	// HealthCheckInterval, unless 0, emulates a geographic load balancer that
	// polls /readyz and withdraws the routers that fail. Probes ignore it.
	HealthCheckInterval time.Duration `yaml:"health_check_interval"`
	// ReadInterval is the pause between reads after a stream's first token. It cuts
	// the CPU time for each token. It is 0 (off) by default because it understates
	// token gaps by up to that interval, except in every 16th stream. Set it when a
	// generator is short of CPU. See journal/load-and-check.md.
	ReadInterval time.Duration `yaml:"read_interval"`
}

// DefaultConfig returns conversation traffic with the mean lengths and
// interarrival variation of the Azure LLM inference trace of 2023.
func DefaultConfig() Config {
	return Config{
		Rate:      50,
		ArrivalCV: 1.1,
		Mix: []RequestClass{{
			PromptTokens: Length{Mean: 1155, CV: 1, Max: 16000},
			OutputTokens: Length{Mean: 211, CV: 0.8, Max: 1800},
		}},
		Modulation:      Modulation{Period: time.Minute},
		Conversations:   Population{Count: 10000, ZipfExponent: 1},
		ClientIDs:       ClientIDs{Population: Population{Count: 100_000, ZipfExponent: 1}},
		Clients:         Clients{ConnectTimeout: 5 * time.Second, StallTimeout: 30 * time.Second},
		ProbeCount:      2,
		DrainTimeout:    100 * time.Second,
		MaxOpenRequests: 100_000,
	}
}

// Validate reports every key that is out of range.
func (c Config) Validate() error {
	problems := []error{
		core.CheckRange("rate", c.Rate, 0, maxRate),
		core.CheckRange("arrival_cv", c.ArrivalCV, 0, maxCV),
		core.CheckRange("modulation.amplitude", c.Modulation.Amplitude, 0, 1),
		core.CheckRange("modulation.period", c.Modulation.Period, time.Second, 2*maxDuration),
		validateMix("mix", c.Mix, 1),
		c.Conversations.validate("conversations"),
		c.ClientIDs.validate("client_ids"),
		core.CheckRange("client_ids.fraction", c.ClientIDs.Fraction, 0, 1),
		core.CheckRange("client_ids.plain_key_fraction", c.ClientIDs.PlainKeyFraction, 0, 1),
		core.CheckRange("regional_fraction", c.RegionalFraction, 0, 1),
		core.CheckRange("invalid_rate", c.InvalidRate, 0, maxRate),
		core.CheckRange("probes", c.ProbeCount, 0, 10_000),
		core.CheckRange("drain_timeout", c.DrainTimeout, 0, maxDuration),
		core.CheckRange("max_open_requests", c.MaxOpenRequests, 1, 10_000_000),
		c.Clients.validate(),
	}
	for site, rate := range c.SiteRates {
		problems = append(problems, core.CheckRange("site_rates."+string(site), rate, 0, maxRate))
	}
	for index, surge := range c.Surges {
		key := fmt.Sprintf("surges[%d]", index)
		problems = append(problems,
			core.CheckRange(key+".start", surge.Start, 0, maxDuration),
			core.CheckRange(key+".duration", surge.Duration, time.Millisecond, maxDuration),
			core.CheckRange(key+".factor", surge.Factor, 0.001, 1000))
	}
	for index, group := range c.Groups {
		problems = append(problems, group.validate(fmt.Sprintf("groups[%d]", index)))
		if slices.ContainsFunc(c.Groups[:index], func(earlier Group) bool { return earlier.Name == group.Name }) {
			problems = append(problems, fmt.Errorf("groups[%d]: another group is named %q", index, group.Name))
		}
	}
	return errors.Join(problems...)
}

func validateMix(key string, mix []RequestClass, minLength int) error {
	problems := []error{core.CheckRange("length of "+key, len(mix), minLength, 100)}
	for index, class := range mix {
		key := fmt.Sprintf("%s[%d]", key, index)
		problems = append(problems,
			core.CheckRange(key+".weight", class.Weight, 0, 1e9),
			core.CheckRange(key+".padding", class.PaddingSize, 0, maxPaddingSize),
			core.CheckRange(key+".distinct", class.DistinctCount, 0, maxDistinctCount),
			class.Session.validate(key+".session"),
			class.Trace.validate(key+".trace"))
		if class.Trace == nil {
			problems = append(problems, class.PromptTokens.validate(key+".prompt_tokens"), class.OutputTokens.validate(key+".output_tokens"))
		}
		if class.Session != nil && class.Trace != nil || class.DistinctCount > 0 && (class.Session != nil || class.Trace != nil) {
			problems = append(problems, fmt.Errorf("%s has more than one of distinct, session and trace", key))
		}
	}
	return errors.Join(problems...)
}

func (p Population) validate(key string) error {
	return errors.Join(
		core.CheckRange(key+".count", p.Count, 1, maxPopulationCount),
		core.CheckRange(key+".zipf_exponent", p.ZipfExponent, 0, 10))
}

func (l Length) validate(key string) error {
	return errors.Join(
		core.CheckRange(key+".mean", l.Mean, 1, history.MaxTokenCount),
		core.CheckRange(key+".cv", l.CV, 0, maxCV),
		core.CheckRange(key+".max", l.Max, 0, history.MaxTokenCount))
}

func (c Clients) validate() error {
	return errors.Join(
		core.CheckRange("clients.hop_fraction", c.HopFraction, 0, 1),
		core.CheckRange("clients.cancel_fraction", c.CancelFraction, 0, 1),
		core.CheckRange("clients.first_token_timeout", c.FirstTokenTimeout, 0, c.StallTimeout),
		core.CheckRange("clients.connect_timeout", c.ConnectTimeout, time.Millisecond, time.Hour),
		core.CheckRange("clients.stall_timeout", c.StallTimeout, time.Millisecond, time.Hour),
		core.CheckRange("clients.read_interval", c.ReadInterval, 0, min(time.Second, c.StallTimeout/2)),
		core.CheckRange("clients.retries", c.RetryCount, 0, 10),
		core.CheckRange("clients.retry_delay", c.RetryDelay, 0, time.Minute),
		core.CheckRange("clients.health_check_interval", c.HealthCheckInterval, 0, time.Hour))
}

// listSites returns every site that c names.
func (c Config) listSites() []core.SiteName {
	var sites []core.SiteName
	for site := range c.SiteRates {
		sites = append(sites, site)
	}
	for site := range c.Clients.SourceIPs {
		sites = append(sites, site)
	}
	for from, to := range c.Clients.Failover {
		sites = append(sites, from, to)
	}
	for _, group := range c.Groups {
		if group.Site != "" {
			sites = append(sites, group.Site)
		}
	}
	for _, surge := range c.Surges {
		if surge.Site != "" {
			sites = append(sites, surge.Site)
		}
	}
	return sites
}
