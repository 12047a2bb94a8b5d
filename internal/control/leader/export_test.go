package leader

// ListSwapCheckSlots returns the slots of each running worker, as the swap checks count them.
func (c *Coordinator) ListSwapCheckSlots() (slots []float64) {
	for _, worker := range c.leader.measureSwapFleet(c.readClock()).Workers {
		slots = append(slots, worker.Slots)
	}
	return slots
}

// HasSeal reports whether a quorum of witnesses has barrierIndex.
func (c *Coordinator) HasSeal(barrierIndex uint64) bool {
	_, isSealed := c.leader.getSealEnd(barrierIndex)
	return isSealed
}
