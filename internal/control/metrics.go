package control

import (
	"context"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/health"
)

const collectTimeout = 2 * time.Second

var (
	epochDescription        = prometheus.NewDesc("gulmora_control_epoch", "The highest committed epoch.", nil, nil)
	recoveringDescription   = prometheus.NewDesc("gulmora_control_recovering", "1 from an override or a restore until leases are granted again.", nil, nil)
	stalledDescription      = prometheus.NewDesc("gulmora_control_rollout_stalled", "1 while the latest rollout is stalled.", nil, nil)
	rolloutDescription      = prometheus.NewDesc("gulmora_control_rollout_info", "1, with the latest rollout in the labels.", []string{"version", "state"}, nil)
	problemDescription      = prometheus.NewDesc("gulmora_control_health_problem", "1 while `gulmora status` lists the problem.", []string{"code", "severity"}, nil)
	shareDescription        = prometheus.NewDesc("gulmora_control_version_traffic_share", "The share of the recent requests whose clients get the version.", []string{"version", "epoch"}, nil)
	interTokenDescription   = newWorkerDescription("inter_token_seconds", "The worker's recent time between tokens.")
	speedDescription        = newWorkerDescription("relative_speed", "The worker's token rate, as a multiple of the median of comparable workers.")
	routerDescription       = newSiteDescription("routers", "Routers of the site, except those that are drained and stopped.")
	servingDescription      = newSiteDescription("serving_slots", "Slots of undrained workers with a responsive engine for a version that clients get.")
	siteLiveDescription     = newSiteDescription("live", "1 while a router of the site holds a lease.")
	siteDrainedDescription  = newSiteDescription("drained", "1 while the site is drained.")
	registeredDescription   = newSiteDescription("registered_slots", "Slots of the site's registered workers.")
	runningDescription      = newSiteDescription("running_slots", "Slots of the site's running, undrained workers.")
	verifiedDescription     = newSiteDescription("verified_slots", "Slots that count toward the gate for the target version, or else the current one.")
	activeStreamDescription = newSiteDescription("active_streams", "Open streams on the site's workers.")
	occupiedDescription     = newSiteDescription("occupied_slots", "Load of the site's workers in slots, by streams, KV memory or prefill backlog.")
)

func newSiteDescription(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("gulmora_control_site_"+name, help, []string{"site"}, nil)
}

func newWorkerDescription(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("gulmora_control_worker_"+name, help, []string{"site", "worker"}, nil)
}

func (s *server) registerMetrics() {
	s.renewalSeconds = prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "gulmora_control_renewal_seconds",
		Help: "Time from receiving a renewal to responding.",
	})
	s.renewalBytes = prometheus.NewCounter(prometheus.CounterOpts{
		Name: "gulmora_control_renewal_bytes_total",
		Help: "Encoded bytes of renewals and their responses, before compression.",
	})
	s.node.Metrics.MustRegister(s.renewalSeconds, s.renewalBytes, fleetCollector{s})
}

// fleetCollector exports the fleet's status. Only the leader has these metrics,
// so the collector describes none in advance.
type fleetCollector struct{ server *server }

// Describe implements prometheus.Collector.
func (fleetCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c fleetCollector) Collect(metrics chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), collectTimeout)
	defer cancel()
	var status *controlv1.Status
	var statusErr error
	request := &controlv1.GetStatusRequest{IncludeNodes: true}
	if err := c.server.group.Do(ctx, func() { status, statusErr = c.server.coordinator.GetStatus(request) }); err != nil || statusErr != nil {
		return
	}
	c.server.addHealth(status)
	sendGauge := func(description *prometheus.Desc, value float64, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...)
	}
	rollout := status.GetRollout()
	sendGauge(epochDescription, float64(status.GetEpoch()))
	sendGauge(recoveringDescription, toGaugeValue(status.GetRecovery() != ""))
	sendGauge(stalledDescription, toGaugeValue(rollout.GetState() == controlv1.RolloutState_ROLLOUT_STATE_STALLED))
	if rollout != nil {
		sendGauge(rolloutDescription, 1, rollout.GetVersion(), controlapi.FormatEnum(rollout.GetState()))
	}
	for _, code := range health.ListFleetCodes() {
		isListed := slices.ContainsFunc(status.GetHealth().GetProblems(), func(problem *controlv1.Problem) bool { return problem.GetCode() == code.Name })
		sendGauge(problemDescription, toGaugeValue(isListed), code.Name, controlapi.FormatEnum(code.Severity))
	}
	sendKnownGauge := func(description *prometheus.Desc, value *float64, labels ...string) {
		if value != nil {
			sendGauge(description, *value, labels...)
		}
	}
	for _, share := range status.GetVersionShares() {
		sendKnownGauge(shareDescription, share.TrafficShare, share.GetVersion(), strconv.FormatUint(share.GetEpoch(), 10))
	}
	for _, node := range status.GetNodes() {
		sendKnownGauge(interTokenDescription, node.InterTokenSeconds, node.GetSite(), node.GetName())
		sendKnownGauge(speedDescription, node.RelativeSpeed, node.GetSite(), node.GetName())
	}
	for _, site := range status.GetSites() {
		sendGauge(routerDescription, float64(site.GetTraffic().GetRouterCount()), site.GetName())
		sendGauge(siteLiveDescription, toGaugeValue(site.GetLive()), site.GetName())
		sendGauge(siteDrainedDescription, toGaugeValue(site.GetDrained()), site.GetName())
		sendGauge(registeredDescription, float64(site.GetRegisteredSlots()), site.GetName())
		if site.RunningSlots == nil {
			continue // An unknown figure has no series.
		}
		if status.GetEpoch() > 0 {
			sendGauge(servingDescription, float64(site.GetServingSlots()), site.GetName())
		}
		sendGauge(runningDescription, float64(site.GetRunningSlots()), site.GetName())
		sendGauge(verifiedDescription, float64(site.GetVerifiedSlots()), site.GetName())
		sendGauge(activeStreamDescription, float64(site.GetActiveStreams()), site.GetName())
		sendGauge(occupiedDescription, float64(site.GetOccupiedSlots()), site.GetName())
	}
}

func toGaugeValue(isSet bool) float64 {
	if isSet {
		return 1
	}
	return 0
}
