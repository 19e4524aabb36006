// Package orders puts an operator's orders and their liftings in one sequence, which outlasts restores and recoveries.
//
// Of the orders with one [Key], the one with the highest [Place] holds. Shards, backups, the bucket and exported lists
// each keep the last order that they know for each key, so they can be merged twice, late or stale with no harm.
package orders

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Status is what an order makes of an account or a host.
type Status string

// The statuses.
const (
	Erased    Status = "erased"
	Unerased  Status = "unerased"
	Untracked Status = "untracked"
	Tracked   Status = "tracked"
	// Added is Tracked for an account that had never been untracked, so it lifts nothing.
	Added     Status = "added"
	Blocked   Status = "blocked"
	Unblocked Status = "unblocked"
	// Taken is said of the digest of a list that the mirror has carried out, and of the notes in notes.go.
	Taken Status = "taken"
)

// Excludes reports whether the status rules something out.
func (s Status) Excludes() bool { return s == Erased || s == Untracked || s == Blocked }

// Lifts reports whether it takes such an order back.
func (s Status) Lifts() bool { return s == Unerased || s == Tracked || s == Unblocked }

// Admits reports whether it lets an account or a host in.
func (s Status) Admits() bool { return s.Lifts() || s == Added }

// Place is above that of every order with the same key that the shard knew. It is also at least the date, in
// microseconds, which so decides only between two orders of which neither could know the other.
type Place uint64

const (
	// Unplaced is a line of a list that does not say when its order was given.
	Unplaced Place = iota
	// Earliest is the place of an exclusion from before orders had places.
	Earliest
)

// String gives the place as a date.
func (p Place) String() string {
	return time.UnixMicro(int64(p)).UTC().Format("2006-01-02T15:04:05.000000Z")
}

// MarshalText is String.
func (p Place) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText accepts the dates above which there is room for more.
func (p *Place) UnmarshalText(text []byte) error {
	t, err := time.Parse(time.RFC3339, string(text))
	if err != nil || t.UnixMicro() < int64(Earliest) || t.Year() > 9000 {
		return fmt.Errorf("%.40q is not a time like 2027-01-31T12:00:00Z", text)
	}
	*p = Place(t.UnixMicro())
	return nil
}

// Order is an order, or the lifting of one. Name is a DID, a host's URL or a digest.
type Order struct {
	Status Status `json:"status"`
	Name   string `json:"name"`
	Place  Place  `json:"ordered_at,omitempty"`
}

// Undated reports whether it is not known when the order was given.
func (o Order) Undated() bool { return o.Place <= Earliest }

// Topic is the question that an order settles. Erasure is apart from Tracking, so that no `track` undoes an `erase` that its shard had lost.
type Topic byte

// The topics.
const (
	Erasure Topic = iota + 1
	Tracking
	Hiding
	HostHiding
	Lists
)

// Shared reports whether every shard keeps the topic's orders. The others are in their account's shard.
func (t Topic) Shared() bool { return t >= HostHiding }

// Key is common to the orders that replace each other.
type Key struct {
	Topic Topic
	Name  string
}

// Key has no topic if the status is unknown.
func (o Order) Key() Key {
	k := Key{Name: o.Name}
	switch o.Status {
	case Erased, Unerased:
		k.Topic = Erasure
	case Untracked, Tracked, Added:
		k.Topic = Tracking
	case Blocked, Unblocked:
		if k.Topic = HostHiding; strings.HasPrefix(o.Name, "did:") {
			k.Topic = Hiding
		}
	case Taken:
		k.Topic = Lists
	}
	return k
}

// Give places an order that is given now. known is the last with its key, or zero.
func Give(known, o Order, now time.Time) Order {
	if o.Status == Tracked && (known.Status == "" || known.Status == Added) {
		o.Status = Added
	}
	o.Place = max(Place(max(now.UnixMicro(), 0)), known.Place+1, Earliest+1)
	return o
}

// Merge returns the order that holds once o is known too. One that is unplaced yields to any
// lifting, and otherwise gets the lowest place that will do, so that it also yields to those that turn up later.
func Merge(known, o Order) Order {
	if o.Place == Unplaced && !known.Status.Lifts() && known.Status != o.Status {
		o.Place = known.Place + 1
	}
	if compare(o, known) > 0 {
		return o
	}
	return known
}

// compare lets an exclusion win a tie.
func compare(a, b Order) int {
	rank := func(s Status) int { return slices.Index([]bool{s == Added, s.Lifts(), s.Excludes()}, true) }
	return cmp.Or(cmp.Compare(a.Place, b.Place), cmp.Compare(rank(a.Status), rank(b.Status)))
}

// Set has the last order for each key.
type Set map[Key]Order

// SetOf merges some orders.
func SetOf(lists ...[]Order) Set {
	s := Set{}
	for _, list := range lists {
		s.Add(list)
	}
	return s
}

// Add merges more.
func (s Set) Add(list []Order) {
	for _, o := range list {
		s[o.Key()] = Merge(s[o.Key()], o)
	}
}

// News returns those of some orders that would change the set.
func (s Set) News(list []Order) (news []Order) {
	for _, o := range list {
		if known := s[o.Key()]; Merge(known, o) != known {
			news = append(news, o)
		}
	}
	return news
}

// Sorted returns the orders by topic and name.
func (s Set) Sorted() (list []Order) {
	for _, o := range s {
		list = append(list, o)
	}
	slices.SortFunc(list, func(a, b Order) int {
		return cmp.Or(cmp.Compare(a.Key().Topic, b.Key().Topic), strings.Compare(a.Name, b.Name))
	})
	return list
}
