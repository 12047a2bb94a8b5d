package scheduler

import (
	"math/rand/v2"
	"time"

	"github.com/gulmora/gulmora/internal/core"
)

// SubscriberID identifies an accepted connection.
type SubscriberID uint64

// EffectKind says what an Effect asks of the caller.
type EffectKind uint8

const (
	// EffectConnect asks the caller to keep a connection to Source, and to redial it after a failure.
	EffectConnect EffectKind = iota
	// EffectDisconnect cancels EffectConnect. The caller reports no further event of that connection.
	EffectDisconnect
	// EffectSendToSource asks the caller to send Message to Source.
	EffectSendToSource
	// EffectSendToSubscriber asks the caller to send Message, with its payload, to Subscriber.
	EffectSendToSubscriber
)

// Effect is an action that the scheduler requests.
type Effect struct {
	Kind   EffectKind
	Source *core.Member
	// Path accompanies an EffectConnect, and stays current until the EffectDisconnect.
	Path       *Path
	Subscriber SubscriberID
	Message    Message
	// ResponseBytes is the expected length of the response to a request for a block.
	// For a Subscribe, it is the size of the first window.
	ResponseBytes int
}

// environment is the state that all parts of a Scheduler share.
type environment struct {
	self             core.Member
	random           *rand.Rand
	pipelineDuration time.Duration
	// now is the time of the call in progress, from an arbitrary origin at or before the first call.
	now           time.Duration
	topology      *topology
	expectedBytes int64
	// wideAreaBlockAt is when a block last came from an origin or crossed between sites through this node, or 0.
	wideAreaBlockAt time.Duration
	effects         []Effect
}

func (e *environment) sendToSource(source *peer, message Message) {
	e.requestFromSource(source, message, 0)
}

func (e *environment) requestFromSource(source *peer, message Message, responseBytes int) {
	if source.isConnected {
		e.effects = append(e.effects, Effect{Kind: EffectSendToSource, Source: &source.member, Message: message, ResponseBytes: responseBytes})
	}
}

func (e *environment) sendToSubscriber(subscriber SubscriberID, message Message) {
	e.effects = append(e.effects, Effect{Kind: EffectSendToSubscriber, Subscriber: subscriber, Message: message})
}
