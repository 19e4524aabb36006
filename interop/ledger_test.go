//go:build interop

package interop

import (
	"fmt"
	"reflect"
	"sync"
	"testing"

	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/sim/check"
)

// ledger rebuilds every repo from a feed alone, and fails the test at a change
// that does not follow from those before it.
type ledger struct {
	t testing.TB

	mu    sync.Mutex
	repos map[string]*fedRepo
	kinds map[string]int
}

type fedRepo struct {
	contents
	status string
}

func (l *ledger) deliver(changes []check.Change) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, c := range changes {
		l.kinds[c.Kind]++
		r := l.repos[c.DID]
		if r == nil {
			r = &fedRepo{contents: contents{records: map[string]record{}}}
			l.repos[c.DID] = r
		}
		if err := r.apply(c); err != nil {
			l.t.Errorf("feed: %s of %s: %v", &c, c.DID, err)
		}
	}
}

func (r *fedRepo) apply(c check.Change) error {
	r.status = c.Status
	switch c.Kind {
	case check.KindCommit, check.KindSnapshot:
		if c.Since != r.rev || c.Rev <= r.rev {
			return fmt.Errorf("it does not follow %q", r.rev)
		}
		r.rev = c.Rev
	case check.KindPurge:
		r.rev = ""
	}
	for _, op := range c.Ops {
		held, exists := r.records[op.Path]
		if exists == (op.Action == "create") {
			return fmt.Errorf("%s of %s, but exists is %t", op.Action, op.Path, exists)
		}
		if old, _ := recordFromJSON(op.Prev, op.Old); exists && !reflect.DeepEqual(old, held) {
			return fmt.Errorf("the old record of %s is %v, want %v", op.Path, old, held)
		}
		delete(r.records, op.Path)
		if op.Action != "delete" {
			var err error
			if r.records[op.Path], err = recordFromJSON(op.CID, op.Record); err != nil {
				return err
			}
		}
	}
	return nil
}

// count returns how many changes of a kind have come.
func (l *ledger) count(kind string) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.kinds[kind]
}

// agrees compares the feed's view of an account with its host's export, which an inactive one lacks.
func (l *ledger) agrees(a testenv.Account, want contents) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	r := l.repos[a.DID]
	switch {
	case r == nil && a.Status != "active":
		return nil
	case r == nil:
		return fmt.Errorf("the feed has not mentioned it")
	case r.status != a.Status:
		return fmt.Errorf("the feed calls it %q", r.status)
	case a.Status == "deleted":
		return diffRecords(r.records, nil)
	case a.Status != "active":
		return nil
	case r.rev != want.rev:
		return fmt.Errorf("the feed is at %q, want %s", r.rev, want.rev)
	}
	return diffRecords(r.records, want.records)
}
