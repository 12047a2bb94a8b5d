package dispatch

import (
	"cmp"
	"context"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/router/balance"
	"github.com/gulmora/gulmora/internal/traffic"
)

const (
	upstreamCheckInterval = 100 * time.Millisecond
	// sweepInterval is the resolution of the streams' timeouts, and the window of
	// the workers' latency observations.
	sweepInterval     = 500 * time.Millisecond
	keepAliveInterval = 15 * time.Second
)

// runMonitor does the periodic work, so that no stream needs a timer.
func (d *Dispatcher) runMonitor(ctx context.Context) {
	upstreamChecks, sweeps := time.Tick(upstreamCheckInterval), time.Tick(sweepInterval)
	var announced siteCapacity
	for {
		select {
		case <-ctx.Done():
			return
		case <-upstreamChecks:
			for _, silent := range d.probePeers() {
				silent.visitStreams((*Stream).withdrawFromSilentPeer)
			}
			d.migrateStreams()
		case <-sweeps:
			announced = d.announceCapacity(announced)
			now := time.Now()
			d.ejectSlowWorkers(now)
			d.recorder.Sweep()
			d.sweepStreams(now)
		}
	}
}

// probePeers sends the probes that are due, closes unused links, and returns the links of silent peers.
func (d *Dispatcher) probePeers() (silent []*peerLink) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, listed := range d.peers {
		if listed.isSilent() {
			silent = append(silent, listed.links...)
		} else if listed.isCongested() {
			listed.congestedAt = time.Now()
		}
		listed.demand.ReleaseLinks(time.Now())
		for _, connected := range listed.links {
			connected.sendDueProbe()
			if connected.isUnused() {
				d.linksChanged.Notify()
			}
		}
	}
	return silent
}

// withdrawFromSilentPeer retries a streamed request that has no token yet. Others wait
// for the link's timeout: not every stream can resume, and an unstreamed request may have run for minutes.
func (s *Stream) withdrawFromSilentPeer() {
	if !s.isPinned() && s.request.GetIsStreamed() {
		s.abandonAttempt(retryPeerSilent)
	}
}

// ejectSlowWorkers compares only workers of the same version, because versions differ in speed.
func (d *Dispatcher) ejectSlowWorkers(now time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	versionWorkers := map[core.Digest][]*worker{}
	for _, connected := range d.workers {
		// A worker that has two versions reports the current one first.
		digest := cmp.Or(cmp.Or(connected.readyDigests...), cmp.Or(connected.drainingDigests...))
		versionWorkers[digest] = append(versionWorkers[digest], connected)
	}
	for _, workers := range versionWorkers {
		d.ejectOutliersLocked(workers, now)
	}
}

func (d *Dispatcher) ejectOutliersLocked(workers []*worker, now time.Time) {
	healths := make([]*balance.Health, len(workers))
	for index, connected := range workers {
		connected.mutex.Lock()
		connected.observations.MoveTo(&connected.health.Observations)
		connected.mutex.Unlock()
		healths[index] = &connected.health
	}
	for _, index := range balance.EjectOutliers(now, healths, d.config.EjectionFactor) {
		d.metrics.ejections.Inc()
		d.logger.Warn("slow worker ejected", "upstream", workers[index].member.Name)
	}
}

func (d *Dispatcher) sweepStreams(now time.Time) {
	var stalledCount int64
	desired := d.getDesiredState()
	for _, stream := range d.listStreams() {
		stream.mutex.Lock()
		stream.checkTimeouts(now)
		stream.restartAfterRollback(desired, now)
		if stream.isStalled(now) {
			stalledCount++
		}
		stream.mutex.Unlock()
	}
	d.stalledStreamCount.Store(stalledCount)
}

// isStalled is false for an attempt at a peer, which counts it itself.
func (s *Stream) isStalled(now time.Time) bool {
	awaitsToken := s.state == stateStarting || s.state == stateStreaming
	return awaitsToken && now.Sub(s.lastProgressAt) > traffic.StallThreshold && s.request.GetIsStreamed() && !s.attempt.upstream.isPeer()
}

func (s *Stream) checkTimeouts(now time.Time) {
	s.checkTrialProgress()
	switch config, idleDuration := &s.dispatcher.config, now.Sub(s.lastProgressAt); {
	case s.state == stateDone:
	case now.Sub(s.startedAt) > config.StreamTimeout:
		s.fail(newFailure(CodeStreamTimeout, "the response took longer than the limit of %v", config.StreamTimeout))
	case (s.search.isPastSpillDeadline(now) || s.isStartingAtPeer() && idleDuration > spillTimeout) && s.isDelayedBySpill():
		s.failSearch()
	case s.isStartingAtPeer() && s.shouldLeavePeer(idleDuration):
		s.abandonAttempt(retryPeerBacklog)
	case s.state == stateStreaming && s.phase == phaseResumable && idleDuration > config.TokenTimeout:
		s.abandonAttempt(retryTokenTimeout)
	case s.isPinned() && min(idleDuration, now.Sub(s.lastKeepAliveAt)) > keepAliveInterval:
		s.lastKeepAliveAt = now
		s.sink.AppendKeepAlive()
		s.flush(false)
	}
}
