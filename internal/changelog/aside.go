package changelog

import (
	"cmp"
	"hash/crc32"
	"iter"
	"maps"
	"slices"

	"github.com/larkfeed/atmirror/internal/store"
)

// An erased account leaves the log within half a minute. A consumer that only counts would have to start from nothing
// if it missed the purge's deletes, so for such consumers the entries are set aside instead of deleted. They read the
// log with those entries put back, until they ack the purge. All other readers have only the log.
//
// Nothing lists these consumers: [consumer.needs] says who they are, to the leader and to every reader. It never turns
// true for one that has read past a missing entry, so a consumer gets all of an account's entries, or lapses at its purge.

func hashDID(did string) uint32 { return crc32.ChecksumIEEE([]byte(did)) }

// noteNeeds records what an opening says of the deletes that the consumer needs.
func (cs *Consumers) noteNeeds(u Update, c *consumer, o Opening) {
	if len(o.DIDs) > len(c.Repos) && cs.notedRepos()+len(o.DIDs) > maxNotedRepos {
		o.DIDs = nil // Erasures then wait for it as for one that wants every repo.
	}
	since := cmp.Or(c.NeedsDeletes, u.Header.Changes.Head)
	if o.Replace || o.NoDeletes || o.Numbered {
		since = 0
	}
	if since == c.NeedsDeletes && len(c.Repos) == len(o.DIDs) {
		return
	}
	c.NeedsDeletes, c.Repos = since, nil
	for _, did := range o.DIDs {
		c.Repos = append(c.Repos, hashDID(did))
	}
	u.PutConsumer(c.Consumer)
}

// maxNotedRepos keeps all consumers' rows within one entry, beside [MaxConsumers] and [MaxSpecBytes].
const maxNotedRepos = 1 << 19

func (cs *Consumers) notedRepos() (n int) {
	for _, c := range cs.byName {
		n += len(c.Repos)
	}
	return n
}

// needs reports whether the consumer may hold records that only this purge's ops can take out.
func (c *consumer) needs(log store.ChangeLog, purge *Entry) bool {
	ack, repo := c.ack.Position, purge.before
	switch {
	case purge.form != formChange || purge.part.Since == 0:
	case c.NeedsDeletes == 0 || c.NeedsDeletes >= purge.At || ack.Log >= purge.At:
	case c.Dropped != 0 || ack.lapsed(log, c.Consumer):
	case repo.Hidden != 0 && repo.Hidden <= c.HiddenBy:
	case len(c.Repos) > 0 && !slices.Contains(c.Repos, hashDID(purge.part.DID)):
	default:
		return repo.Load <= max(c.Granted, ack.Loads, ack.StaleLoads) || c.Own != nil && repo.HadBy(c.Own.App)
	}
	return false
}

// needing yields the names of those consumers that need any of some purges.
func needing(consumers iter.Seq[*consumer], log store.ChangeLog, purges []Entry) iter.Seq[string] {
	return func(yield func(string) bool) {
		for c := range consumers {
			if slices.ContainsFunc(purges, func(e Entry) bool { return c.needs(log, &e) }) && !yield(c.Name) {
				return
			}
		}
	}
}

// AsidePurges returns those of an account's purges that are set aside.
func AsidePurges(v store.View, did string) (purges []Entry, err error) {
	positions, err := v.AsidePurges(did)
	for _, position := range positions {
		e, _, err := decodeFrom(v.AsideEntry, position)
		if err != nil {
			return nil, err
		}
		purges = append(purges, e)
	}
	return purges, err
}

// PurgesOf returns the purge of an erasure, and those of the same account that are set aside.
func PurgesOf(v store.View, erasure store.Erasure) ([]Entry, error) {
	e, _, err := entryAt(v, erasure.Purge)
	if err != nil {
		return nil, err
	}
	aside, err := AsidePurges(v, e.DID())
	return append([]Entry{e}, aside...), err
}

// Need reports whether some consumer needs any of these purges.
func (cs *Consumers) Need(log store.ChangeLog, purges []Entry) bool {
	for range needing(maps.Values(cs.byName), log, purges) {
		return true
	}
	return false
}

// Awaited returns, in order, the consumers for which an account's erasure waits. v must be a snapshot.
func Awaited(v store.View, did string) ([]string, error) {
	purges, err := AsidePurges(v, did)
	if err != nil {
		return nil, err
	}
	s, err := v.State(did)
	if err != nil {
		return nil, err
	}
	header, err := v.Header()
	inOwnLogs := MayBeInOwnLogs(header.Changes, &s)
	if len(purges) == 0 && !inOwnLogs || err != nil {
		return nil, err
	}
	cs, err := LoadConsumers(v, Era{})
	if err != nil {
		return nil, err
	}
	names := slices.Collect(needing(maps.Values(cs.byName), header.Changes, purges))
	if inOwnLogs {
		names = append(names, cs.BehindInOwnLog(header.Changes)...)
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

// mayMeetAside reports whether any entry that is set aside can be for this page.
func (r *reader) mayMeetAside() bool {
	return r.From.Log < r.log.SetAside && r.Consumer.NeedsDeletes != 0 && !r.History
}

// awaitedFor reports whether an account's entries are set aside for this consumer.
func (r *reader) awaitedFor(did string) (bool, error) {
	if awaited, known := r.awaited[did]; known {
		return awaited, nil
	}
	purges, err := AsidePurges(r.view, did)
	if err != nil {
		return false, err
	}
	row, err := r.view.Ack(r.Consumer.ID)
	if err != nil {
		return false, err
	}
	c := consumer{Consumer: r.Consumer}
	if c.ack, err = decodeAck(row); r.awaited == nil {
		r.awaited = map[string]bool{}
	}
	r.awaited[did] = slices.ContainsFunc(purges, func(e Entry) bool { return c.needs(r.log, &e) })
	return r.awaited[did], err
}

// entryAt returns the entry at a position as this reader has it, and whether there is one.
func (r *reader) entryAt(position uint64) (Entry, bool, error) {
	if r.mayMeetAside() {
		e, found, err := decodeFrom(r.view.AsideEntry, position)
		if found {
			found, err = r.awaitedFor(e.DID())
		}
		if found || err != nil {
			return e, found, err
		}
	}
	return entryAt(r.view, position)
}

// visitor takes a row of the log, and says whether to go on.
type visitor = func(position uint64, row []byte) (bool, error)

// changes visits the rows after Next as this reader has them.
func (r *reader) changes(visit visitor) error {
	if !r.mayMeetAside() {
		return r.view.Changes(r.Next.Log, visit)
	}
	at, aside, err := r.view.NextAside(r.Next.Log)
	if err != nil {
		return err
	}
	// Each entry that is set aside has what is left of its purge at or after it in the log.
	return r.view.Changes(r.Next.Log, func(position uint64, row []byte) (bool, error) {
		for aside != nil && at <= position {
			e, err := DecodeEntry(at, aside)
			if err != nil {
				return false, err
			}
			switch awaited, err := r.awaitedFor(e.DID()); {
			case err != nil:
				return false, err
			case awaited && at == position:
				row = aside
			case awaited:
				if more, err := visit(at, aside); !more || err != nil {
					return false, err
				}
			}
			if at, aside, err = r.view.NextAside(at); err != nil {
				return false, err
			}
		}
		return visit(position, row)
	})
}
