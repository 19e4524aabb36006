package record

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/larkfeed/atmirror/sim"
)

const (
	// Tap's protocol has no heartbeat, so only the traffic tells that a node works.
	channelSilence = 3 * time.Second
	channelStay    = 20 * time.Second
)

// channel is a client of Tap's protocol. It acks every event, and keeps those in the filter.
type channel struct {
	*recorder
	events  []Event
	records map[[2]Digest]Digest // by repo and path
	held    []holding

	highest  uint64 // of all ids
	restarts []Restart
}

type channelEvent struct {
	ID     uint64
	Record *struct{ DID, Rev, Collection, Rkey, Action, CID string }
}

func (r *recorder) newChannel() *channel {
	return &channel{recorder: r, records: map[[2]Digest]Digest{}, held: make([]holding, r.net.NumRepos())}
}

func (c *channel) follow(ctx context.Context) {
	for node := 0; sleep(ctx, 20*time.Millisecond); node = (node + 1) % len(c.cfg.Nodes) {
		var err error
		c.call(ctx, node, func() error { err = c.connect(ctx, node); return err })
		if errors.Is(err, errGone) && c.drop(ctx, node, "tap") {
			c.events, c.restarts = nil, append(c.restarts, Restart{now(), c.highest})
			c.restores.Add(1)
			clear(c.records)
			forget(c.held)
		}
	}
}

func (c *channel) connect(ctx context.Context, node int) error {
	ws, err := c.dial(ctx, node, "/channel")
	if err != nil {
		return fmt.Errorf("channel: %w", err)
	}
	defer ws.Close()
	for began := time.Now(); ctx.Err() == nil && time.Since(began) < channelStay; {
		ws.SetReadDeadline(time.Now().Add(channelSilence))      //nolint:errcheck // the read reports it
		ws.SetWriteDeadline(time.Now().Add(2 * channelSilence)) //nolint:errcheck // the write reports it
		var event channelEvent
		if err := ws.ReadJSON(&event); err != nil {
			return fmt.Errorf("channel: %w", err)
		}
		if err := c.take(event, now()); err != nil {
			return err
		}
		if err := ws.WriteJSON(map[string]any{"type": "ack", "id": event.ID}); err != nil {
			return fmt.Errorf("channel: %w", err)
		}
	}
	return nil
}

func (c *channel) take(event channelEvent, at Time) error {
	c.highest = max(c.highest, event.ID)
	got := event.Record
	if got == nil {
		return nil
	}
	path := got.Collection + "/" + got.Rkey
	repo, known := c.net.Lookup(got.DID)
	rev, ok := sim.ParseRev(got.Rev)
	if !known || !ok || (got.CID == "") != (got.Action == "delete") {
		return malformed("channel: %+v", *got)
	}
	if inFilter(path) {
		e := Event{event.ID, int32(repo.Index), rev, Digest(xxhash.Sum64String(path)), DigestOf(path, got.CID), at}
		key := [2]Digest{Digest(e.Repo), e.Path}
		c.held[e.Repo].digest.Add(uint64(e.Digest - c.records[key]))
		c.events, c.records[key] = append(c.events, e), e.Digest
	}
	return nil
}
