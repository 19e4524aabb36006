package syncx

// crowdMemory outlasts the stragglers between two beats.
const crowdMemory = 4

// Crowd remembers whether any of the last few batches was shared, and so whether the next is worth waiting for.
type Crowd struct{ left int }

// Note follows each batch.
func (c *Crowd) Note(shared bool) {
	if c.left = max(c.left-1, 0); shared {
		c.left = crowdMemory
	}
}

// Expected reports whether others are likely to join.
func (c *Crowd) Expected() bool { return c.left > 0 }
