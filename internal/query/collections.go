package query

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/larkfeed/atmirror/internal/collections"
	"github.com/larkfeed/atmirror/internal/store"
)

// Kept is the collections that the mirror keeps, and how far a change of them is.
type Kept struct {
	// Collections is empty if the mirror keeps all.
	Collections collections.Filter `json:"collections,omitempty"`
	// Changes counts the orders to change them.
	Changes uint64 `json:"changes"`
	// Changing is set until every repo has dropped what it should, and every active one has the rest.
	Changing bool `json:"changing"`
	// Checked is the share of the repos that have dropped their records, and been found to need a fetch or not.
	Checked float64 `json:"checked"`
	// ToFetch counts the active repos among those that have yet to be fetched.
	ToFetch int64 `json:"to_fetch"`
	// WaitingFor says what keeps the check from ending, if anything but time does.
	WaitingFor string `json:"waiting_for,omitempty"`
}

// keptBy takes the latest order of any shard.
func keptBy(shards []shardProgress) Kept {
	k, found := Kept{}, false
	for _, s := range shards {
		if h := &s.Header; h.Format != 0 && (!found || h.FilterChange.Order > k.Changes) {
			k.Collections, k.Changes, found = h.Collections, h.FilterChange.Order, true
		}
	}
	for _, s := range shards {
		switch h, f := &s.Header, s.Header.FilterChange; {
		case h.Format == 0 || f.Order != k.Changes || !slices.Equal(h.Collections, k.Collections): // It has yet to begin.
		case f.Scanning:
			k.Checked += min(float64(f.Scanned)/float64(max(h.LastRepo, 1)), 0.99)
			k.WaitingFor = cmp.Or(k.WaitingFor, f.Problem)
		default:
			k.Checked++
		}
		k.ToFetch += s.Header.FilterChange.Lacking
	}
	k.Checked /= float64(len(shards))
	k.Changing = k.Changes > 0 && (k.Checked < 1 || k.ToFetch > 0)
	return k
}

// lowDisks names the nodes whose lack of space holds a change of collections or an app's build, or returns "".
func (q *Service) lowDisks(ctx context.Context) string {
	status, _ := q.cluster.Status(ctx) // Without one, no node is named.
	var names []string
	for _, n := range status.Nodes {
		if n.Health != nil && n.Replicas > 0 && (n.Health.DiskLow || n.Health.DiskFull) {
			names = append(names, n.Name)
		}
	}
	if len(names) == 0 {
		return ""
	}
	return "free space on the disk of node " + strings.Join(names, ", ")
}

// keptCheck returns a function that refuses a collection which the mirror does not keep. It reads the shard's header once at most.
func keptCheck(v store.View) func(collection string) error {
	header := sync.OnceValues(v.Header)
	return func(collection string) error {
		h, err := header()
		if err == nil && !collections.Filter(h.Collections).Match(collection) {
			return fmt.Errorf("%w: it has %s, and not %.100q", ErrNotKept, strings.Join(h.Collections, ", "), collection)
		}
		return err
	}
}
