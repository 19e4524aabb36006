package sweep

import "errors"

// ErrSkipped is the Mirror's way to say that a call has reached all shards but those without a leader.
var ErrSkipped = errors.New("a shard has no leader, and was left out")

// delivered takes the outcome of a call to the mirror. The listing goes on for the shards that it reaches.
func (h *Host) delivered(err error) error {
	if !errors.Is(err, ErrSkipped) {
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.skipped, h.saved.Skipping = true, true
	return nil
}

// Relist forces a listing if one may have left a shard out. Call it when a shard has a leader again.
func (h *Host) Relist() {
	h.mu.Lock()
	// Whether the listing under way has skipped anything may not have been reported yet.
	again := h.skipped || h.saved.Partial || h.cancel != nil
	h.skipped = false
	h.mu.Unlock()
	if again {
		h.Force()
	}
}
