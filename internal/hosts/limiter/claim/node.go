package claim

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	// Claims are renewed five times in a term. New ones are gathered for a moment.
	renewals   = 5
	gatherTime = 20 * time.Millisecond
)

// Ask puts claims to every witness, this node's too, and returns one answer for each.
type Ask func(ctx context.Context, claims Shards) []Answer

// Node is one node's witness, and its own claims.
type Node struct {
	witness
	added syncx.Signal

	claimsMu sync.Mutex
	claims   []*Claim
}

// NewNode returns a node. Its claims are renewed while Run runs.
func NewNode() *Node {
	return &Node{witness: witness{started: time.Now(), shards: map[int]*record{}}, added: syncx.NewSignal()}
}

// Claim is a node's claim to one shard's budgets.
type Claim struct {
	node   *Node
	shard  int
	deputy bool
	lapsed func()

	until time.Time // guarded by node.claimsMu
}

// Claim begins to claim a shard, until Drop. lapsed is called before a claim that has run out holds again.
func (n *Node) Claim(shard int, deputy bool, lapsed func()) *Claim {
	c := &Claim{node: n, shard: shard, deputy: deputy, lapsed: lapsed}
	n.claimsMu.Lock()
	defer n.claimsMu.Unlock()
	n.claims = append(n.claims, c)
	n.added.Raise()
	return c
}

// Drop ends the claim.
func (c *Claim) Drop() {
	c.node.claimsMu.Lock()
	defer c.node.claimsMu.Unlock()
	c.node.claims = slices.DeleteFunc(c.node.claims, func(other *Claim) bool { return other == c })
}

// Life is how much longer the claim is sure to hold.
func (c *Claim) Life() time.Duration {
	c.node.claimsMu.Lock()
	defer c.node.claimsMu.Unlock()
	return time.Until(c.until)
}

// Run renews the node's claims until ctx ends.
func (n *Node) Run(ctx context.Context, ask Ask) {
	var rounds sync.WaitGroup
	defer rounds.Wait()
	for syncx.Sleep(ctx, gatherTime) {
		n.claimsMu.Lock()
		claims := slices.Clone(n.claims)
		n.claimsMu.Unlock()
		term := leaderTerm
		if slices.ContainsFunc(claims, func(c *Claim) bool { return c.deputy }) {
			term = deputyTerm
		}
		if len(claims) > 0 {
			rounds.Go(func() { n.renew(ctx, ask, claims) }) // They overlap, as a silent witness holds one up.
		}
		select {
		case <-ctx.Done():
		case <-n.added:
		case <-time.After(term / renewals):
		}
	}
}

func (n *Node) renew(ctx context.Context, ask Ask, claims []*Claim) {
	var all Shards
	for _, c := range claims {
		if c.deputy {
			all.Deputy = append(all.Deputy, c.shard)
		} else {
			all.Led = append(all.Led, c.shard)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, deputyTerm)
	defer cancel()
	asked := time.Now()
	answers := ask(ctx, all)
	for _, c := range claims {
		c.extend(asked, answers)
	}
}

func (c *Claim) extend(asked time.Time, answers []Answer) {
	until, holds := asked.Add(leaderTerm), compareToHalf(answers, func(s Shards) bool { return slices.Contains(s.Led, c.shard) }) >= 0
	if c.deputy {
		until, holds = asked.Add(deputyTerm), compareToHalf(answers, func(s Shards) bool { return slices.Contains(s.Deputy, c.shard) }) > 0
	}
	c.node.claimsMu.Lock()
	defer c.node.claimsMu.Unlock()
	if !holds || until.Before(c.until) {
		return
	}
	if !c.until.IsZero() && time.Now().After(c.until) {
		c.lapsed()
	}
	c.until = until
}
