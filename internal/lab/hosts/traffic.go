package hosts

import (
	"errors"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/load"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

// validateTraffic refuses the keys that need one generator for all sites.
func validateTraffic(config load.Config) error {
	clients := config.Clients
	if len(config.Groups)+len(config.Surges)+len(clients.Failover)+len(clients.SourceIPs)+clients.RetryCount > 0 ||
		config.RegionalFraction+config.InvalidRate+config.Modulation.Amplitude+clients.HopFraction > 0 {
		return errors.New("traffic: on several hosts each router has clients of its own, which excludes groups, surges, invalid_rate, " +
			"modulation, regional_fraction, and the clients' hop_fraction, retries, failover and source_ips")
	}
	return nil
}

// newGenerator returns clients that know only router, with its share of its site's rate.
func (p *Plan) newGenerator(router clusterfile.Node) (*load.Generator, error) {
	config, sites := p.scenario.Traffic, p.scenario.Topology.ResolveSites()
	siteRate, isListed := config.SiteRates[router.Site]
	if !isListed {
		siteRate = config.Rate / float64(len(sites)-len(config.SiteRates))
	}
	for _, site := range sites {
		if site.Name == router.Site {
			config.Rate, config.SiteRates = siteRate/float64(site.RouterCount), nil
		}
	}
	if config.Seed != 0 {
		config.Seed ^= xxhash.Sum64String(string(router.Name))
	}
	target := load.NewTarget(p.cluster)
	target.Routers = slices.DeleteFunc(target.Routers, func(other load.Router) bool { return other.Name != router.Name })
	if p.scenario.Topology.HasClientTLS {
		if err := target.TrustAuthority(p.getPath(clientCertificateFile)); err != nil {
			return nil, err
		}
	}
	return load.New(config, target)
}

// rateChange sets the factor of a site's rate at an offset from the timeline's start.
type rateChange struct {
	offset time.Duration
	factor float64
}

// listRateChanges gives site the product of the surges that cover it, in ascending order of time.
func (s schedule) listRateChanges(site core.SiteName) (changes []rateChange) {
	surges := slices.DeleteFunc(slices.Clone(s.actions), func(a action) bool { return a.step.Surge == nil || !slices.Contains(a.listSites(), site) })
	var offsets []time.Duration
	for _, surge := range surges {
		offsets = append(offsets, surge.from, surge.from+surge.length)
	}
	slices.Sort(offsets)
	for _, offset := range slices.Compact(offsets) {
		change := rateChange{offset, 1}
		for _, surge := range surges {
			if offset >= surge.from && (surge.length == 0 || offset < surge.from+surge.length) {
				change.factor *= surge.step.Surge.Factor
			}
		}
		changes = append(changes, change)
	}
	return changes
}
