package streamlink

import (
	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

// SubscribeToPace asks the peer for the arguments of its SendPace. The peer must support cluster version 6.
// Only the Receiver may call it.
func (c *Client) SubscribeToPace() {
	if !c.hasPaceSubscription {
		c.hasPaceSubscription = true
		c.enqueue(event{kind: eventPace})
		c.Flush()
	}
}

// TakePace returns the peer's latest pace, or nil if none has arrived since the previous call.
func (c *Client) TakePace() *workerv1.Pace { return c.pace.Swap(nil) }

func (c *Client) receivePace(e event) error {
	return deliverMessage(e, &workerv1.Pace{}, func(_ StreamID, pace *workerv1.Pace) { c.pace.Store(pace) })
}

// SendPace sends pace if the Client has subscribed.
func (s *Session) SendPace(pace *workerv1.Pace) {
	if s.hasPaceSubscriber.Load() {
		s.enqueueMessage(eventPace, 0, pace)
		s.Flush()
	}
}
