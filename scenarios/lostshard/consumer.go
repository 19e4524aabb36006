package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/larkfeed/atmirror/client"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/sim"
)

// consumer keeps each repo's revision.
type consumer struct {
	cursor string

	mu       sync.Mutex
	revs     map[string]sim.Rev
	replaced []string
	broken   error
	lag      [shards]time.Duration
	commits  [shards]int
}

func (c *consumer) follow(ctx context.Context, node string) {
	for syncx.Sleep(ctx, 100*time.Millisecond) {
		err := c.read(ctx, node)
		if ctx.Err() == nil {
			log.Printf("the feed has ended: %.100v", err)
		}
		if refusal, ok := errors.AsType[*client.Refusal](err); ok && refusal.Lost != nil {
			c.mu.Lock()
			maps.DeleteFunc(c.revs, func(did string, _ sim.Rev) bool { return refusal.Lost.Has(did) })
			c.mu.Unlock()
			c.cursor = refusal.Lost.Cursor(c.cursor)
		}
	}
}

func (c *consumer) read(ctx context.Context, node string) error {
	conn, err := client.Feed{Name: "revisions", Detail: "heads", Replace: true}.Dial(ctx, node, c.cursor)
	if err != nil {
		return err
	}
	defer conn.Close()
	for changes := []client.Change{}; ; {
		msg, err := conn.Next()
		if changes = append(changes, msg.Changes...); err != nil {
			return err
		} else if msg.Cursor != "" {
			c.apply(changes)
			c.cursor, changes = msg.Cursor, changes[:0]
			_ = conn.Ack(c.cursor) // Next says why the connection has ended.
		}
	}
}

func (c *consumer) apply(changes []client.Change) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, change := range changes {
		since, _ := sim.ParseRev(change.Since) // None is 0.
		rev, _ := sim.ParseRev(change.Rev)
		switch shard := xxhash.Sum64String(change.DID) % shards; {
		case change.Kind == "replace":
			c.replaced = append(c.replaced, change.DID)
		case change.Kind != "commit" && change.Kind != "snapshot":
			continue
		case since != c.revs[change.DID]:
			c.broken = fmt.Errorf("a change of %s follows %q, and not %s", change.DID, change.Since, c.revs[change.DID])
		case since != 0:
			c.lag[shard] = max(c.lag[shard], time.Since(atp.Rev(rev).Time()))
			c.commits[shard]++
		}
		c.revs[change.DID] = rev
	}
}

// takeLag covers the time since its last call.
func (c *consumer) takeLag(except []int) (greatest time.Duration, commits int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for shard := range shards {
		if !slices.Contains(except, shard) {
			greatest, commits = max(greatest, c.lag[shard]), commits+c.commits[shard]
		}
		c.lag[shard], c.commits[shard] = 0, 0
	}
	return greatest, commits
}

func (c *consumer) compare(world *sim.Network) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range world.NumRepos() {
		if repo := world.Repo(i); !repo.State().Unreachable && c.revs[repo.DID()] != repo.State().Rev {
			return fmt.Errorf("%s is behind", repo.DID())
		}
	}
	return nil
}

func (c *consumer) verdict(forked client.Lost) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if others := slices.DeleteFunc(c.replaced, forked.Has); len(others) > 0 {
		return fmt.Errorf("%d repos of other shards were replaced", len(others))
	}
	return c.broken
}
