package labels

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/larkfeed/atmirror/internal/store"
)

// ErrLoading means that an answer could lack labels.
var ErrLoading = errors.New("the mirror has yet to read all the labels")

func loading(labeler string) error { return fmt.Errorf("%w of %s", ErrLoading, labeler) }

// mostLookedAt bounds the rows that a shard reads for one page. Its end is given to the reader, so it goes on over up to mostHidden of hidden accounts.
const mostLookedAt, mostHidden = 2000, 8000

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
	// Unverified says that a labeler has sent the shard labels that could not be verified.
	Unverified bool `cbor:",omitempty"`
}

// CheckHeardAfter fails unless a shard has had all that some labelers had sent, at some moment after a date.
// If listed is set, it must also have had all that they list.
func CheckHeardAfter(v store.View, labelers []string, date time.Time, listed bool) error {
	for _, labeler := range labelers {
		if place, err := PlaceOf(v, labeler); err != nil || place.HeardAt <= date.Unix() || listed && place.ListedAt <= date.Unix() {
			return cmp.Or(err, loading(labeler))
		}
	}
	return nil
}

// Find reads one shard's page, and tells use the size of each label in it.
func Find(v store.View, q Query, use func(bytes int) error) (page Page, _ error) {
	for _, labeler := range q.Labelers {
		place, err := PlaceOf(v, labeler)
		if err != nil || place.HeardAt == 0 {
			return page, cmp.Or(err, loading(labeler))
		}
		page.Unverified = page.Unverified || place.Unverified != 0
	}
	if err := checkNotDropped(v, q); err != nil {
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
		err := v.ScanValues(v.Shard.LabelKey(kindLabel).Str(start), from, func(_, value []byte) (err error) {
			var row kept
			if err := decode(value, &row); err != nil {
				return err
			}
			after, looked = row.Label.Key(), looked+1
			wanted, shown := row.Label.holds(q.Now) && slices.Contains(q.Labelers, row.Label.Src), false
			if wanted || looked >= mostLookedAt {
				shown, err = isShown(v, row.Label.account(), q.Public)
			}
			if wanted && shown && err == nil {
				page.Labels, err = append(page.Labels, row.Label), use(len(value))
			}
			if shown && (len(page.Labels) == q.Limit || looked >= mostLookedAt) {
				page.End = after
			} else if looked >= mostLookedAt+mostHidden {
				page.End = pastAccount(row.Label)
			}
			return cmp.Or(err, store.StopUnless(page.End == ""))
		})
		if err != nil || page.End != "" {
			return page, err
		}
	}
	return page, nil
}

// pastAccount returns a key after l's and all of its account's beside it, which tells nothing of l but the account.
func pastAccount(l Label) string {
	if records := "at://" + l.account() + "/"; strings.HasPrefix(l.URI, records) {
		return records + "\xff"
	}
	return Exactly(l.URI) + "\xff"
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
	Era      uint32 `cbor:",omitempty"`
}

// Cursor is a reader's place in a shard's changes.
type Cursor struct {
	Position uint64
	// Era names the shard's last loss of writes, after which a position can be given again. It is 0 in cursors from before format 6.
	Era uint32
}

func eraOf(h store.Header) uint32 {
	return uint32(xxhash.Sum64String(fmt.Sprint(h.Changes.Era, h.Changes.LostAt, h.Changes.Trusted))) | 1
}

// Changes returns a shard's labels after a position, with those that retract or have expired.
// If the shard may have lost that position, it begins again.
func Changes(v store.View, from Cursor, limit int, use func(bytes int) error) (changes []Change, _ error) {
	header, err := v.Header()
	if err != nil {
		return nil, err
	}
	after, era := from.Position, eraOf(header)
	if head, err := get[uint64](v, v.Shard.LabelKey(kindHead)); err != nil {
		return nil, err
	} else if after > head || from.Era != 0 && from.Era != era {
		after = 0
	}
	err = v.ScanValues(v.Shard.LabelKey(kindChange), binary.BigEndian.AppendUint64(nil, after+1), func(_, key []byte) error {
		row, err := get[kept](v, v.Shard.LabelKey(kindLabel).Str(string(key)))
		if err != nil {
			return err
		}
		change := Change{&row.Label, row.Position, era}
		erased, err := isErased(v, row.Label.account())
		if erased {
			change.Label = nil
		}
		changes = append(changes, change)
		return cmp.Or(err, use(len(key)+mostOtherBytes), store.StopUnless(len(changes) < limit))
	})
	return changes, err
}
