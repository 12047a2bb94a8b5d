package dispatch

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/router/spill"
)

func registerGauges(registry prometheus.Registerer, router *services) {
	factory, slots := promauto.With(registry), router.scheduler
	addGauge := func(name, help string, sampleLocked func() int) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(callWithLock(slots, sampleLocked)) })
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "gulmora_router_quarantined_requests",
		Help: "Distinct requests that are refused because they crashed or hung two engines.",
	}, func() float64 { return float64(router.suspects.CountQuarantined(time.Now())) })
	addGauge("gulmora_router_epoch", "The highest committed epoch that the router knows.", func() int { return int(slots.desired.GetEpoch()) })
	addGauge("gulmora_router_open_streams", "Open requests, including queued ones and those of other sites.", router.streams.countElements)
	addGauge("gulmora_router_connected_workers", "Workers of the site with an open link.", func() int { return len(slots.workers.members) })
	addGauge("gulmora_router_connected_peers", "Routers of other sites with an open link.", func() int { return len(slots.peers.members) })
	addGauge("gulmora_router_spill_targets", "Routers of other sites with spare slots for the current version, and no congestion.", func() (peerCount int) {
		now, digest := time.Now(), controlapi.GetDigest(slots.desired.GetCurrent())
		for _, connected := range slots.peers.members {
			if slotCount, _ := connected.path.GetSpareSlots(now, digest, spill.PurposeStart); slotCount > 0 && connected.path.GetState(now) == spill.PathOpen {
				peerCount++
			}
		}
		return peerCount
	})
	addGauge("gulmora_router_queued_requests", "Requests that wait for a slot or for a cutover.", slots.queue.CountEntries)
	addGauge("gulmora_router_occupied_slots", "Load of the site's workers in slots, by streams, KV memory or prefill backlog.", func() (slotCount int) {
		estimate := router.prefill.GetEstimate()
		for _, connected := range slots.workers.members {
			slotCount += connected.countOccupiedSlots(viewPreemptible, estimate)
		}
		return slotCount
	})
	addGauge("gulmora_router_ready_slots", "Slots of the site's healthy workers that have the current version ready.", func() int {
		return slots.workers.countReadySlots(controlapi.GetDigest(slots.desired.GetCurrent()), time.Now())
	})
}
