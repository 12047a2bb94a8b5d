package checker

import (
	"maps"
	"slices"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/history"
)

// orderBounds decides promise 2: some pair of one client's responses is out of order
// exactly if a lower epoch's LastSentAt is after a higher epoch's FirstByteAt.
type orderBounds struct {
	FirstByteAt history.Time `json:"first_byte_at"`
	LastSentAt  history.Time `json:"last_sent_at"`
}

func (b orderBounds) merge(other orderBounds) orderBounds {
	return orderBounds{FirstByteAt: history.Earliest(b.FirstByteAt, other.FirstByteAt), LastSentAt: max(b.LastSentAt, other.LastSentAt)}
}

// observer is one client in one history. All traffic without IDs is client 0.
type observer struct {
	sourceName string
	client     history.ClientID
}

func (e *EpochEvidence) mergeBounds(key observer, added orderBounds) {
	if key.client == 0 {
		e.Bounds[key.sourceName] = e.Bounds[key.sourceName].merge(added)
		return
	}
	clients := e.ClientBounds[key.sourceName]
	if clients == nil {
		clients = map[history.ClientID]orderBounds{}
		e.ClientBounds[key.sourceName] = clients
	}
	clients[key.client] = clients[key.client].merge(added)
}

func (e *EpochEvidence) iterateBounds(yield func(observer, orderBounds) bool) {
	for sourceName, bounds := range iterateSorted(e.Bounds) {
		if !yield(observer{sourceName: sourceName}, bounds) {
			return
		}
	}
	for sourceName, clients := range iterateSorted(e.ClientBounds) {
		for client, bounds := range clients {
			if !yield(observer{sourceName, client}, bounds) {
				return
			}
		}
	}
}

// FindFirstByte returns when any client first received the epoch.
func (e *EpochEvidence) FindFirstByte() history.Time {
	var first history.Time
	for _, bounds := range e.iterateBounds {
		first = history.Earliest(first, bounds.FirstByteAt)
	}
	return first
}

// FindLastRequest returns when any client last sent a request that returned the epoch.
func (e *EpochEvidence) FindLastRequest() history.Time {
	var last history.Time
	for _, bounds := range e.iterateBounds {
		last = max(last, bounds.LastSentAt)
	}
	return last
}

// IterateClients yields each client ID that received the epoch, once for each history.
func (e *EpochEvidence) IterateClients(yield func(history.ClientID) bool) {
	for key := range e.iterateBounds {
		if key.client != 0 && !yield(key.client) {
			return
		}
	}
}

// receipt is the first byte of an epoch.
type receipt struct {
	at    history.Time
	epoch core.Epoch
}

// receipts holds each client's earliest receipt.
type receipts map[history.ClientID]receipt

func (r receipts) add(client history.ClientID, added receipt) {
	if existing, exists := r[client]; !exists || added.at < existing.at {
		r[client] = added
	}
}

// checkEpochOrder visits the epochs in descending order, and compares each client's
// last request with its earliest receipt of a higher epoch: exactly within one
// history, and with the clock uncertainty across histories.
func (c checkRun) checkEpochOrder() {
	inAnyHistory, byHistory := receipts{}, map[string]receipts{}
	for _, epoch := range slices.Backward(slices.Sorted(maps.Keys(c.evidence.Epochs))) {
		served := c.evidence.Epochs[epoch]
		for key, bounds := range served.iterateBounds {
			if own := byHistory[key.sourceName][key.client]; own.at != 0 && bounds.LastSentAt > own.at {
				c.addRegression(key, own, epoch, bounds.LastSentAt)
			} else if other := inAnyHistory[key.client]; other.at != 0 && bounds.LastSentAt > other.at.Add(c.facts.ClockUncertainty) {
				c.addRegression(key, other, epoch, bounds.LastSentAt)
			}
		}
		for key, bounds := range served.iterateBounds {
			if byHistory[key.sourceName] == nil {
				byHistory[key.sourceName] = receipts{}
			}
			byHistory[key.sourceName].add(key.client, receipt{bounds.FirstByteAt, epoch})
			inAnyHistory.add(key.client, receipt{bounds.FirstByteAt, epoch})
		}
	}
}

func (c checkRun) addRegression(sender observer, higher receipt, lowerEpoch core.Epoch, sentAt history.Time) {
	clientName := "traffic without client IDs"
	if sender.client != 0 {
		clientName = sender.client.FormatHeader()
	}
	c.violations.add(EpochRegression, "%s received epoch %d at %v; its request in history %s, sent %v later, returned epoch %d",
		clientName, higher.epoch, higher.at, sender.sourceName, sentAt.Sub(higher.at), lowerEpoch)
}
