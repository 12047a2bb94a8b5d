package planner

import "time"

// SleepState is what a single-resident worker reports about engines that sleep. The zero value is a worker that swaps.
type SleepState struct {
	// NeedsStart means that Incoming needs a new engine process.
	NeedsStart bool
	// HasSleeper means that the version's engine is asleep, falling asleep or waking.
	HasSleeper [RoleCount]bool
	// CanSleep means that the worker keeps the engines of Incoming and Outgoing when it changes between them.
	CanSleep bool
	// SwitchDuration is the time of such a change: one sleep and one wake.
	SwitchDuration time.Duration
}

// isPrepared reports whether the worker has Incoming's files, or is fetching them, and can serve them without a start.
func (w *Worker) isPrepared() bool {
	return w.States[Incoming] != StateFailed && (!w.NeedsStart || w.States[Incoming] >= StateDraining)
}

// loadsInPlace reports whether the worker is prepared without a sleeping engine.
func (w *Worker) loadsInPlace() bool {
	return w.isPrepared() && !w.CanSleep && !w.HasSleeper[Incoming] && !w.HasSleeper[Outgoing]
}

// IsStarting reports whether the worker drains for a start of Incoming, or runs that start.
func (w *Worker) IsStarting() bool { return w.IsLoading() && !w.isPrepared() && matchVerified(w) }

// isWaking reports whether the worker drains for a wake of Incoming, or runs that wake.
func (w *Worker) isWaking() bool { return w.IsLoading() && w.HasSleeper[Incoming] }

// canSleepIncoming reports whether the worker can return to Outgoing and stay prepared. NeedsStart is from its own
// report, whereas States can be inferred from the sums of its site, which do not say whose start has ended.
func (w *Worker) canSleepIncoming() bool {
	return w.Assignment == Incoming && w.CanSleep && !w.NeedsStart && w.States[Incoming] != StateFailed && !w.HasStaleReport
}

// servesOutgoingSoon reports whether the worker serves Outgoing, or will without a start.
func (w *Worker) servesOutgoingSoon() bool {
	return w.isPlanned(Outgoing) && (w.States[Outgoing] >= StateDraining || w.HasSleeper[Outgoing])
}

func matchIncomingSleeper(worker *Worker) bool { return worker.HasSleeper[Incoming] }
