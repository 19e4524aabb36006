package sweep

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"
)

// NamedBy notes that a repo of a shard names the host.
func (h *Host) NamedBy(shard int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.addShardLocked(shard) {
		return
	}
	// The repo was on no listing, and its shard asks about it only once it has seen one end.
	h.facts.newShard, h.savedAt = true, time.Time{}
	if h.wakeAt(time.Now()); h.pollsAreCheaperLocked() || h.saved.Failure == givenUp && !h.saved.Dead {
		h.retryNowLocked()
	}
}

func (h *Host) addShardLocked(shard int) (isNew bool) {
	at, found := slices.BinarySearch(h.saved.Shards, shard)
	if !found {
		h.saved.Shards = slices.Insert(h.saved.Shards, at, shard)
	}
	h.saveIfLocked(!found)
	return !found
}

// deliver hands a page to the shards of its rows.
func (h *Host) deliver(ctx context.Context, page *Page) (err error) {
	n, took := h.node, page.Took
	returns := n.returns.Load()
	var answers map[int]Shown
	if len(page.Repos) > 0 {
		err = n.callShards(ctx, len(page.Repos)*leastRows, func() (err error) {
			start := time.Now()
			answers, err = n.Mirror.Listed(ctx, h.name, slices.Clone(page.Repos))
			took += time.Since(start)
			return err
		})
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if errors.Is(err, ErrSkipped) {
		if h.skipped, h.saved.Skipping = true, true; n.returns.Load() != returns {
			h.forceLocked(false) // Relist has come too early to see this.
		}
	} else if err != nil {
		return err
	}
	for shard, answer := range answers {
		h.addShardLocked(shard)
		h.shown.of(shard, answer.Last).AddMany(answer.Repos)
		h.unrecorded.of(shard, answer.Last).AddMany(answer.Repos)
	}
	mean := cmp.Or(h.saved.PageTime, took)
	h.saved.PageTime = mean + (min(took, 4*mean)-mean)/8
	return nil
}

// tellEnd tells the host's shards how the listing has ended. It has left a repo out only if this owner knows all that it has shown.
func (h *Host) tellEnd(ctx context.Context, outcome Outcome) error {
	ends := map[int]End{}
	h.mu.Lock()
	for _, shard := range h.saved.Shards {
		end, hadRows := h.shown[shard]
		if outcome != Whole || h.start.IsZero() {
			end = End{Outcome: outcome}
		} else if !hadRows {
			end.Last = math.MaxUint32
		}
		ends[shard] = end
	}
	h.facts.newShard = false
	h.mu.Unlock()
	return h.node.callShards(ctx, len(ends)*leastRows, func() error { return h.node.Mirror.Ended(ctx, h.name, ends) })
}

func (h *Host) countRepos(ctx context.Context) error {
	h.mu.Lock()
	shards := slices.Clone(h.saved.Shards)
	h.mu.Unlock()
	return h.node.callShards(ctx, len(shards)*leastRows, func() error {
		known, err := h.node.Mirror.Count(ctx, h.name, shards)
		if err == nil {
			h.mu.Lock()
			h.known = known
			h.mu.Unlock()
		}
		return err
	})
}

// Relist forces the listings that have left a shard out. Call it when a shard has a leader again.
func (n *Node) Relist() {
	n.returns.Add(1)
	for _, h := range n.all() {
		h.mu.Lock()
		if h.skipped || h.saved.Partial {
			h.skipped = false
			h.forceLocked(false)
		}
		h.mu.Unlock()
	}
}
