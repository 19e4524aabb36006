package shardbackup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"math"
	"math/big"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/bulk"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/layers"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
)

// NamedLosses bounds each list of DIDs that tells a person of a loss.
const NamedLosses = 20

// NewSurvey says what cannot be read of one replica of a shard.
type Survey struct {
	// Tags are those, packs aside, under which some row cannot be read.
	Tags []byte
	// Copies has the DID of each copy that lacks some records.
	Copies map[uint64]string
	// Holes are the DIDs whose states are lost. Forgotten counts those that other rows name, and First has some.
	Holes     []Hole
	Forgotten int
	First     []string
	// Headless is set if the header is lost, and with it all states.
	Headless bool
	Common
}

// Common is what every shard has much the same, so that another can supply it. Each is nil if it cannot be read.
type Common struct {
	Header      *store.Header
	HiddenHosts *[]string
	Consumers   *[]store.Consumer
}

// Or returns c with what it lacks taken from other.
func (c Common) Or(other Common) Common {
	return Common{cmp.Or(c.Header, other.Header), cmp.Or(c.HiddenHosts, other.HiddenHosts), cmp.Or(c.Consumers, other.Consumers)}
}

// Hole is the keys between two that can be read. Either is empty if there is none on its side.
type Hole struct {
	After  string `json:"after"`
	Before string `json:"before"`
}

func (h Hole) has(k string) bool { return k > h.After && (h.Before == "" || k < h.Before) }

// NewSurvey reads all of v, which must be a snapshot.
func NewSurvey(v store.View, ctx context.Context) (*Survey, error) {
	v.Reader = unfiltered{v.Reader}
	s := &Survey{Copies: map[uint64]string{}}
	var failure error
	damaged := func(err error) bool {
		if !store.IsDamage(err) {
			failure = errors.Join(failure, err)
		}
		return err != nil
	}
	for tag := byte(kv.TagBackupNote); tag < math.MaxUint8 && failure == nil; tag++ {
		if tag != kv.TagPack && damaged(readAll(v, ctx, v.Shard.Key(tag))) {
			s.Tags = append(s.Tags, tag)
		}
	}
	// The states name their filters by number, so they mean nothing without that list.
	if h, err := v.Header(); !damaged(err) && (h.FilterChange.Order == 0 || !s.lacks(kv.TagFilters)) {
		s.Header = &h
	}
	if hosts, err := v.HiddenHostNames(); !damaged(err) {
		s.HiddenHosts = &hosts
	}
	if consumers, err := v.Consumers(); !damaged(err) {
		s.Consumers = new(append([]store.Consumer{}, consumers...))
	}
	var err error
	if s.Holes, s.Headless = []Hole{{}}, s.Header == nil; !s.Headless {
		s.Holes, err = scanAround(v, v.Shard.Key(kv.TagState), func(did, value []byte) error {
			var state actor.State
			if err := store.DecodeState(value, &state); err != nil {
				return err
			}
			for _, tag := range []byte{kv.TagPack, kv.TagRow} {
				if state.Copy != 0 && (tag == kv.TagPack || s.lacks(tag)) && damaged(readAll(v, ctx, v.Shard.Key(tag).U64(state.Copy))) {
					s.Copies[state.Copy] = string(did)
				}
			}
			return failure
		})
	}
	if err != nil || failure != nil {
		return nil, errors.Join(err, failure)
	}
	return s, nameForgotten(v, s)
}

func nameForgotten(v store.View, s *Survey) error {
	forgotten, err := forgottenRepos(v, s)
	dids := slices.Sorted(maps.Keys(forgotten))
	s.Forgotten, s.First = len(dids), dids[:min(len(dids), NamedLosses)]
	return err
}

// NothingLeft is the survey of a shard that has no replica.
func NothingLeft() *Survey {
	return &Survey{Tags: []byte{kv.TagExclusion}, Holes: []Hole{{}}, Headless: true}
}

// SurveyEnd adds to the survey of a replica that may be only the start of a snapshot, and so may lack all rows from some key on.
// A repo's records and log entries come before its state, and the apps' rows come last.
func SurveyEnd(v store.View, s *Survey) error {
	if s.Header != nil && s.Header.Format == 0 { // It has no header.
		*s = *NothingLeft()
	}
	if s.Headless || !s.LosesApps() && layers.HasLast(v) {
		return nil
	}
	s.Tags = append(s.Tags, kv.TagLayers)
	counted, last, none := *s.Header, "", store.NewState()
	counted.Repos = store.Tallies{}
	_, err := scanAround(v, v.Shard.Key(kv.TagState), func(did, value []byte) error {
		var state actor.State
		if err := store.DecodeState(value, &state); err != nil {
			return err
		}
		counted.Count(&none, &state)
		last = string(did)
		return nil
	})
	if endless := len(s.Holes) > 0 && s.Holes[len(s.Holes)-1].Before == ""; counted.Repos != s.Header.Repos && !endless {
		s.Holes = append(s.Holes, Hole{After: last})
	}
	return errors.Join(err, nameForgotten(v, s))
}

func (s *Survey) lacks(tags ...byte) bool {
	return slices.ContainsFunc(tags, func(tag byte) bool { return slices.Contains(s.Tags, tag) })
}

// forgottenRepos returns the loaded or excluded repos whose states are lost, each with the lists that it is in.
func forgottenRepos(v store.View, s *Survey) (map[string][]store.Exclusion, error) {
	repos := map[string][]store.Exclusion{}
	if len(s.Holes) == 0 {
		return repos, nil
	}
	note := func(did string, lists ...store.Exclusion) {
		if slices.ContainsFunc(s.Holes, func(h Hole) bool { return h.has(did) }) {
			repos[did] = append(repos[did], lists...)
		}
	}
	_, ownersErr := scanAround(v, v.Shard.Key(kv.TagOwner), func(_, value []byte) error { note(string(value[1:])); return nil })
	holes, err := scanAround(v, v.Shard.Key(kv.TagExclusion), func(rest, _ []byte) error {
		if list := store.Exclusion(rest[0]); list <= store.Hidden {
			note(string(rest[1:]), list)
		}
		return nil
	})
	if len(holes) > 0 && !s.lacks(kv.TagExclusion) {
		err = errors.New("the list of exclusions has become unreadable since the salvage began")
	}
	return repos, errors.Join(ownersErr, err)
}

func readAll(v store.View, ctx context.Context, prefix kv.Key) error {
	return v.ScanValues(prefix, nil, func(_, _ []byte) error { return ctx.Err() })
}

// scanAround is scanValues that goes on past damage, whether a read or fn meets it.
func scanAround(v store.View, prefix kv.Key, fn func(rest, value []byte) error) (holes []Hole, err error) {
	var from, reached, good []byte // fn has taken good, which is reached unless that one's value was damaged
	values := bulk.NewReader(v.Reader)
	defer values.Close()
	for open := false; ; {
		err := v.ScanKeys(prefix, from, func(rest []byte, it *pebble.Iterator) error {
			reached = append(reached[:0], rest...)
			value, err := values.At(it)
			if err != nil {
				return err
			} else if err := fn(rest, value); err != nil {
				return err
			} else if good = append(good[:0], rest...); open {
				holes[len(holes)-1].Before, open = string(rest), false
			}
			return nil
		})
		if !store.IsDamage(err) {
			return holes, err
		} else if !open {
			holes, open = append(holes, Hole{After: string(good)}), true
		}
		if bytes.Compare(reached, from) < 0 {
			reached = from
		}
		if from = pastDamage(v, prefix, reached); from == nil {
			return holes, nil
		}
	}
}

// probedBytes is how much of a key tells neighbouring blocks apart: a DID's method, and four letters.
const probedBytes = 12

// pastDamage returns the first key that can be read after the damage that follows last, or nil. It doubles its
// jump until a read succeeds, and walks back. Pebble searches a bad block for a flipped bit at each read, so failures must be few.
func pastDamage(v store.View, prefix kv.Key, last []byte) (next []byte) {
	lo, start := slices.Concat(prefix, kv.After(last)), last[:min(len(last), probedBytes)]
	for jump, atEnd := big.NewInt(1), false; next == nil && !atEnd; jump.Lsh(jump, 1) {
		hi, to := prefix.End(), new(big.Int).SetBytes(start)
		if atEnd = to.Add(to, jump).BitLen() > 8*len(start); !atEnd {
			hi = slices.Concat(prefix, to.FillBytes(make([]byte, len(start))))
		}
		it, err := v.Reader.NewIter(&pebble.IterOptions{LowerBound: lo, UpperBound: hi})
		if err != nil {
			continue
		}
		for ok := it.Last(); ok; ok = it.Prev() {
			next = append(next[:0], it.Key()[len(prefix):]...)
		}
		_ = it.Close() // It ends at the damage.
	}
	return next
}

// unfiltered finds single rows by a seek, which does without the tables' filters. A damaged one would fail every Get in its table.
type unfiltered struct{ pebble.Reader }

func (r unfiltered) Unwrap() pebble.Reader { return r.Reader }

func (r unfiltered) Get(k []byte) ([]byte, io.Closer, error) {
	it, err := r.NewIter(&pebble.IterOptions{LowerBound: k, UpperBound: kv.After(k)})
	if err != nil {
		return nil, nil, err
	} else if !it.First() {
		if err := it.Close(); !pebbledb.IsBadFile(err) {
			return nil, nil, cmp.Or(err, pebble.ErrNotFound)
		}
		return r.Reader.Get(k) // That stops at the newest value, where a seek reads the older tables too.
	}
	value, err := it.ValueAndErr()
	if err != nil {
		return nil, nil, cmp.Or(it.Close(), err)
	}
	return value, it, nil
}
