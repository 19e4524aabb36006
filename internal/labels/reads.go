package labels

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/store"
)

// ErrLoading means that an answer could lack labels.
var ErrLoading = errors.New("the mirror has yet to read all the labels")

// mostLookedAt bounds the rows that a shard reads for one page.
const mostLookedAt = 2000

// Query selects the labels that hold at some time.
type Query struct {
	// Starts are those of their keys, in order.
	Starts   []string
	Labelers []string
	Now      time.Time
	// Public leaves out those of hidden accounts. Those of erased ones always are.
	Public bool
	// After is a key.
	After string
	Limit int
}

// Page is labels in the order of their keys. Unless it is the last, End is the key to go on after.
type Page struct {
	Labels []Label
	End    string
}

// Find reads one shard's page, and tells use the size of each label in it.
func Find(v store.View, q Query, use func(bytes int) error) (page Page, _ error) {
	for _, labeler := range q.Labelers {
		if place, err := PlaceOf(v, labeler); err != nil || place.HeardAt == 0 {
			return page, cmp.Or(err, fmt.Errorf("%w of %s", ErrLoading, labeler))
		}
	}
	if err := checkNotDropped(v, q.Starts); err != nil {
		return page, err
	}
	after, looked := q.After, 0
	for _, start := range q.Starts {
		var from []byte
		if rest, ok := strings.CutPrefix(after, start); ok {
			from = []byte(rest + "\x00")
		} else if start < after {
			continue
		}
		err := v.ScanValues(v.Shard.LabelKey(kindLabel).Str(start), from, func(rest, value []byte) (err error) {
			var row kept
			if err := decode(value, &row); err != nil {
				return err
			}
			shown := row.Label.holds(q.Now) && slices.Contains(q.Labelers, row.Label.Src)
			if shown {
				shown, err = isShown(v, row.Label.account(), q.Public)
			}
			if shown && err == nil {
				page.Labels, err = append(page.Labels, row.Label), use(len(value))
			}
			if after, looked = start+string(rest), looked+1; len(page.Labels) == q.Limit || looked == mostLookedAt {
				page.End = after
			}
			return cmp.Or(err, store.StopUnless(page.End == ""))
		})
		if err != nil || page.End != "" {
			return page, err
		}
	}
	return page, nil
}

// checkNotDropped covers the moments between the end of an account's erasure and the next batch.
func checkNotDropped(v store.View, starts []string) error {
	check := func(did string) error {
		if erased, err := isErased(v, did); erased || err != nil {
			return err
		}
		return ErrLoading
	}
	for _, start := range starts {
		did, one := AccountOf(start)
		if !one {
			return v.ScanValues(v.Shard.LabelKey(kindDropped), nil, func(did, _ []byte) error { return check(string(did)) })
		} else if _, err := v.Get(v.Shard.LabelKey(kindDropped).Str(did), func([]byte) error { return check(did) }); err != nil {
			return err
		}
	}
	return nil
}

func isShown(v store.View, did string, public bool) (bool, error) {
	if erased, err := isErased(v, did); erased || err != nil || !public || did == "" {
		return !erased, err
	}
	s, err := v.State(did)
	return s.Active(), err
}

// Change is a label as it was stored, and the position after it.
type Change struct {
	// Label is nil if its account has been erased.
	Label    *Label
	Position uint64
}

// Changes returns a shard's labels after a position, with those that retract or have expired.
// If the shard has lost that position, it begins again.
func Changes(v store.View, after uint64, limit int, use func(bytes int) error) (changes []Change, _ error) {
	if head, err := get[uint64](v, v.Shard.LabelKey(kindHead)); err != nil {
		return nil, err
	} else if after > head {
		after = 0
	}
	err := v.ScanValues(v.Shard.LabelKey(kindChange), binary.BigEndian.AppendUint64(nil, after+1), func(_, key []byte) error {
		row, err := get[kept](v, v.Shard.LabelKey(kindLabel).Str(string(key)))
		if err != nil {
			return err
		}
		change := Change{&row.Label, row.Position}
		erased, err := isErased(v, row.Label.account())
		if erased {
			change.Label = nil
		}
		changes = append(changes, change)
		return cmp.Or(err, use(len(key)+mostOtherBytes), store.StopUnless(len(changes) < limit))
	})
	return changes, err
}
