package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/history"
)

// Behavior is what a group's clients do with each request.
type Behavior string

// UnmarshalText implements encoding.TextUnmarshaler. It ignores letter case.
func (b *Behavior) UnmarshalText(text []byte) error {
	*b = Behavior(strings.ToLower(string(text)))
	return nil
}

const (
	// BehaviorNeverRead reads only the response's headers, and then keeps the connection open.
	BehaviorNeverRead Behavior = "never_read"
	// BehaviorStallUpload declares a body of stalledUploadSize, sends its start, and then waits.
	BehaviorStallUpload Behavior = "stall_upload"

	stalledUploadSize = 32 << 20
)

// Group is further clients with their own connections, key and figures, such as a batch job or a flood.
type Group struct {
	Name string `yaml:"name"`
	// Rate is in requests/s, at Site or else at a random site for each request.
	Rate float64       `yaml:"rate"`
	Site core.SiteName `yaml:"site"`
	// Start and Duration bound the arrivals. A Duration of 0 is the rest of the run.
	Start    time.Duration `yaml:"start"`
	Duration time.Duration `yaml:"duration"`
	// Mix defaults to Config.Mix.
	Mix []RequestClass `yaml:"mix"`
	// Behavior is empty for ordinary clients. Otherwise each request lasts until the run ends.
	Behavior Behavior `yaml:"behavior"`
	// Key makes a scenario create an API key for the group. Without it, the group shares the cluster's.
	Key *GroupKey `yaml:"key"`
}

// GroupKey has the options of `key create`.
type GroupKey struct {
	Priority       core.Priority `yaml:"priority"`
	MaxStreamCount int           `yaml:"max_streams"`
}

func (g Group) validate(key string) error {
	problems := []error{
		core.CheckRange(key+".rate", g.Rate, 0, maxRate),
		core.CheckRange(key+".start", g.Start, 0, maxDuration),
		core.CheckRange(key+".duration", g.Duration, 0, maxDuration),
		validateMix(key+".mix", g.Mix, 0),
	}
	if err := core.ValidateName(g.Name); err != nil {
		problems = append(problems, fmt.Errorf("%s.name: %w", key, err))
	}
	if g.Behavior != "" && g.Behavior != BehaviorNeverRead && g.Behavior != BehaviorStallUpload {
		problems = append(problems, fmt.Errorf("%s.behavior is %q, expected %s or %s", key, g.Behavior, BehaviorNeverRead, BehaviorStallUpload))
	}
	return errors.Join(problems...)
}

// runGroup calls start at each of group's arrivals until ctx ends.
func (g *Generator) runGroup(ctx context.Context, group Group, start func(*request)) {
	random, mix := rand.New(rand.NewPCG(g.config.Seed, ^xxhash.Sum64String(group.Name))), g.groupMixes[group.Name]
	getRate := func(elapsed time.Duration) float64 {
		if elapsed < group.Start || elapsed >= group.Start+cmp.Or(group.Duration, maxDuration) {
			return 0
		}
		return group.Rate
	}
	fixedSite, _ := g.sites.find(group.Site)
	g.runArrivals(ctx, random, getRate, func(scheduledAt history.Time) {
		next := g.sampleRequest(random, mix, cmp.Or(fixedSite, g.sites[random.IntN(len(g.sites))]), scheduledAt)
		next.Group, next.behavior, next.Region = group.Name, group.Behavior, ""
		start(next)
	})
}

// holdRequest is the attempt of a client with a Behavior. It ends with ctx unless the router refuses it.
func holdRequest(ctx context.Context, next *request, reader *responseReader, host string, sent encodedRequest) error {
	if next.behavior == BehaviorStallUpload {
		sent.declaredSize = stalledUploadSize
	}
	reader.conn.setTimeout(maxDuration)
	response, err := reader.readHead(host, sent)
	switch {
	case err != nil:
		return err
	case reader.record.StatusCode != http.StatusOK:
		return reader.readErrorBody(response)
	default:
		reader.record.TextHash = xxhash.Sum64(nil)
		<-ctx.Done()
		return ctx.Err()
	}
}
