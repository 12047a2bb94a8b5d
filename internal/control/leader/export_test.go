package leader

// ListSwapCheckSlots returns the slots of each running worker, as the swap checks count them.
func (c *Coordinator) ListSwapCheckSlots() (slots []float64) {
	for _, worker := range c.leader.measureSwapFleet(c.readClock()).Workers {
		slots = append(slots, worker.Slots)
	}
	return slots
}
