package simulation

import "time"

// network delays, reorders, duplicates and loses messages.
type network struct {
	world *world
	links [][]link // By the indexes of sender and recipient.
}

// link is one direction between two machines.
type link struct {
	delay time.Duration
	// Messages that arrive before droppedUntil, or while isCut, are lost.
	droppedUntil time.Duration
	isCut        bool
	// No message arrives before stalledUntil, as on a TCP connection that recovers.
	stalledUntil time.Duration
}

func newNetwork(w *world) *network {
	links := make([][]link, len(w.machines))
	for first := range links {
		links[first] = make([]link, len(links))
		for second := range first {
			delay := w.drawUniform(w.parameters.minRoundTrip, w.parameters.maxRoundTrip) / 2
			links[first][second].delay, links[second][first].delay = delay, delay
		}
	}
	return &network{world: w, links: links}
}

// sendMessage calls receive up to twice, in whichever process recipient runs when the message arrives.
func (n *network) sendMessage(sender, recipient *machine, receive func()) {
	w, path := n.world, &n.links[sender.index][recipient.index]
	faultRate := w.parameters.messageFaultRate
	isLost := w.drawBoolean(faultRate)
	if isLost {
		return
	}
	var deliver func()
	deliver = func() {
		switch {
		case path.isCut || w.now < path.droppedUntil:
		case w.now < path.stalledUntil:
			w.runAfter(path.stalledUntil-w.now, deliver)
		default:
			recipient.runInProcess(recipient.incarnation, receive)
		}
	}
	delay := path.delay + w.drawUniform(0, w.parameters.maxJitter)
	isDelayed := w.drawBoolean(faultRate)
	if isDelayed {
		delay += w.drawFaultLength()
	}
	w.runAfter(delay, deliver)
	isDuplicated := w.drawBoolean(faultRate)
	if isDuplicated {
		w.runAfter(delay+w.drawFaultLength(), deliver)
	}
}

// isOpen reports whether a message from sender can arrive now.
func (n *network) isOpen(sender, recipient *machine) bool {
	path := n.links[sender.index][recipient.index]
	return !path.isCut && n.world.now >= max(path.droppedUntil, path.stalledUntil)
}

// setCut cuts or heals both directions between control and each of peers.
func (n *network) setCut(control *controlNode, peers []*controlNode, isCut bool) {
	for _, peer := range peers {
		n.links[control.index][peer.index].isCut, n.links[peer.index][control.index].isCut = isCut, isCut
	}
}

// blockLinks makes the selected links all drop or all stall their messages for length.
func (n *network) blockLinks(length time.Duration, isSelected func(sender, recipient *machine) bool) {
	isStall, until := n.world.drawBoolean(0.5), n.world.now+length
	for _, sender := range n.world.machines {
		for _, recipient := range n.world.machines {
			switch path := &n.links[sender.index][recipient.index]; {
			case !isSelected(sender, recipient):
			case isStall:
				path.stalledUntil = max(path.stalledUntil, until)
			default:
				path.droppedUntil = max(path.droppedUntil, until)
			}
		}
	}
}
