package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/fxamacker/cbor/v2"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/version"
)

// Header is a shard's own state. It is written with every log entry.
type Header struct {
	// Format is the newest cluster version that any of the shard's rows may have.
	Format   int    `cbor:"1,keyasint"`
	LastRepo uint32 `cbor:"2,keyasint,omitempty"`
	LastID   uint64 `cbor:"3,keyasint,omitempty"` // of a copy, stage or run
	LastApp  uint32 `cbor:"4,keyasint,omitempty"`
	Records  int64  `cbor:"5,keyasint,omitempty"`
	// Cursors has, for each source, the point up to which every event of this
	// shard is applied, rejected or in an inbox.
	Cursors map[string]atp.Seq `cbor:"6,keyasint,omitempty"`
	// Marks tells, for each cursor, the event there from one in another numbering.
	Marks map[string]uint64 `cbor:"97,keyasint,omitempty"`
	// StreamedTo is the latest date that a frame before a cursor has claimed. HoleFrom is what that
	// was when every stream lost a stretch, which was noticed at HoleSeenAt.
	StreamedTo actor.Time `cbor:"140,keyasint,omitempty"`
	HoleFrom   actor.Time `cbor:"141,keyasint,omitempty"`
	HoleSeenAt actor.Time `cbor:"142,keyasint,omitempty"`
	// AppFloor and LogFloor are described in floors.go.
	AppFloor      uint64   `cbor:"170,keyasint,omitempty"`
	LogFloor      uint64   `cbor:"7,keyasint,omitempty"`
	DirectoryRead bool     `cbor:"8,keyasint,omitempty"`
	Directory     string   `cbor:"9,keyasint,omitempty"` // a place before which every shard has the export
	Collections   []string `cbor:"10,keyasint,omitempty"`
	// DirectoryPartial is set while the export's older entries are still to come.
	DirectoryPartial bool    `cbor:"50,keyasint,omitempty"`
	Repos            Tallies `cbor:"14,keyasint"`
	// ActiveRepos is a recent count of those that have committed in about a day.
	ActiveRepos int64 `cbor:"235,keyasint,omitempty"`
	// SweepOwed names the latest suspected loss of events, until every host's owner has noted it.
	SweepOwed uint64 `cbor:"11,keyasint,omitempty"`
	// GapAt, VouchedFrom, VouchedUntil and PolledAt are as in actor.World.
	GapAt        actor.Time `cbor:"120,keyasint,omitempty"`
	VouchedFrom  actor.Time `cbor:"122,keyasint,omitempty"`
	VouchedUntil actor.Time `cbor:"121,keyasint,omitempty"`
	PolledAt     actor.Time `cbor:"126,keyasint,omitempty"`
	// RenewedTo is the last DID of an unfinished pass that looks up the keys for which the export does not vouch.
	RenewedTo string `cbor:"127,keyasint,omitempty"`
	// ExportJump names the last place to which the export's reading skipped ahead, and JumpRepos is LastRepo as of then.
	ExportJump int64  `cbor:"124,keyasint,omitempty"`
	JumpRepos  uint32 `cbor:"125,keyasint,omitempty"`
	// SearchAt is when the states are next searched for accounts that no host lists.
	SearchAt actor.Time `cbor:"123,keyasint,omitempty"`
	// Clock is a recent reading of the clock that the repos' deadlines are set by,
	// and Ahead how far that is ahead of the date.
	Clock actor.Time `cbor:"20,keyasint,omitempty"`
	Ahead actor.Time `cbor:"21,keyasint,omitempty"`
	// Changes describes the change log.
	Changes ChangeLog `cbor:"40,keyasint"`
	// PurgesComplete is set once no purge of format 1 is left.
	PurgesComplete bool  `cbor:"30,keyasint,omitempty"`
	Scope          Scope `cbor:"33,keyasint,omitempty"`
	// TheftsSought is set once the repos whose DIDs changed under format 3 or earlier have been looked up.
	TheftsSought bool `cbor:"35,keyasint,omitempty"`
	// Narrowed is set in a shard of ChosenRepos once every state has been fitted to that scope.
	Narrowed bool `cbor:"34,keyasint,omitempty"`
	// TracksPlaced, from version.Sixth, is set in such a shard once the repos that it had before the raise or the narrowing have orders.
	TracksPlaced bool `cbor:"36,keyasint,omitempty"`
	// TroubledIndexed is set once every repo that is behind, parked or failing has its row.
	TroubledIndexed bool `cbor:"57,keyasint,omitempty"`
	// Counted is set in a partial mirror once every repo's state is Counted. Unkept is their sum.
	Counted bool  `cbor:"31,keyasint,omitempty"`
	Unkept  int64 `cbor:"32,keyasint,omitempty"`
	// Refused sums the repos' refused records, and UnsupportedKeys counts those that are [actor.State.Uncheckable]. Both are from version.Seventh.
	Refused         int64 `cbor:"271,keyasint,omitempty"`
	UnsupportedKeys int64 `cbor:"272,keyasint,omitempty"`
	// Erasures counts the erasures that have left nothing in the shard's rows.
	Erasures uint32 `cbor:"81,keyasint,omitempty"`
	// Every consumer has had the change log acked up to GraceTo for GraceFor, over all leads. Both are from version.Sixth.
	GraceTo  uint64        `cbor:"181,keyasint,omitempty"`
	GraceFor time.Duration `cbor:"182,keyasint,omitempty"`
	// Excluded identifies the last list of exclusions that a node was started with, once all shards have taken it.
	Excluded uint64 `cbor:"82,keyasint,omitempty"`
	// RestoreListed, in the first shard, is the ID of the last cluster that has taken the list which its restore was given.
	RestoreListed string `cbor:"83,keyasint,omitempty"`
	// FilterChange is the latest change of Collections.
	FilterChange FilterChange `cbor:"70,keyasint,omitempty"`
	Owed         Owed         `cbor:"290,keyasint,omitzero"`
}

// Scope is which repos a mirror holds. Format 1 did not record it.
type Scope uint8

// The scopes.
const (
	WholeNetwork Scope = iota + 1
	ChosenRepos
)

// Header returns the shard's header, whose Format is 0 in a new shard.
func (v View) Header() (h Header, err error) {
	_, err = v.Get(v.Shard.Key(kv.TagHeader), func(value []byte) error { return cbor.Unmarshal(value, &h) })
	if err == nil && h.Format > version.Newest {
		err = fmt.Errorf("the data has format %d, and this version reads formats up to %d: run a newer version", h.Format, version.Newest)
	}
	return h, err
}

// HeaderIn returns the header that a batch writes, if it writes one that can be read.
func (s Shard) HeaderIn(batch []byte) (h Header, found bool) {
	want := s.Key(kv.TagHeader)
	for r := batchrepr.Read(batch); ; {
		kind, k, value, more, _ := r.Next()
		if !more {
			return h, found
		} else if kind == pebble.InternalKeyKindSet && bytes.Equal(k, want) {
			h = Header{}
			found = cbor.Unmarshal(value, &h) == nil
		}
	}
}

// PutHeader writes the header.
func (w *Writes) PutHeader(h *Header) { w.setCBOR(w.Shard.Key(kv.TagHeader), h.stored()) }

func (w *Writes) setCBOR(k kv.Key, value any) {
	b, err := cbor.Marshal(value)
	must(err)
	w.Set(k, b)
}

// App is a Go app at one version, as one shard knows it. In format 1 the feed's consumers
// were apps too: Consumer, Spec, Acked and Rewound are only read from those.
type App struct {
	ID       uint32 `cbor:"1,keyasint"`
	Name     string `cbor:"2,keyasint"`
	Version  int    `cbor:"3,keyasint,omitempty"`
	Consumer bool   `cbor:"4,keyasint,omitempty"`
	Spec     []byte `cbor:"5,keyasint,omitempty"`
	// Complete is set once it has been given every repo that preceded it.
	Complete bool `cbor:"6,keyasint,omitempty"`
	// Its log is readable from Start, and was acknowledged up to Acked.
	Start uint64 `cbor:"7,keyasint"`
	Acked uint64 `cbor:"8,keyasint"`
	// Lapsed is set once it is given no more changes: it has failed, or is being dropped.
	Lapsed bool `cbor:"9,keyasint,omitempty"`
	// Dropping is set, with Lapsed, until its data has been deleted. Its name is free meanwhile.
	Dropping bool `cbor:"10,keyasint,omitempty"`
	// Rewound is the cluster's when a consumer was added or last resumed. If it
	// differs now, a restore has come since.
	Rewound time.Duration `cbor:"11,keyasint,omitempty"`
	// Building is set on a Go app's version until it has been complete in every shard.
	Building bool `cbor:"12,keyasint,omitempty"`
	// Until it is complete here, it has the Scanned repos up to the DID After,
	// Problem says what keeps it, and Failures counts the times that it was stopped.
	Scanned  uint32 `cbor:"13,keyasint,omitempty"`
	After    string `cbor:"18,keyasint,omitempty"`
	Problem  string `cbor:"14,keyasint,omitempty"`
	Failures int    `cbor:"15,keyasint,omitempty"`
	// Mending is set while it is built again after a change from a damaged copy. Format 2 only counted those, in Inexact.
	Mending bool `cbor:"90,keyasint,omitempty"`
	Inexact int  `cbor:"81,keyasint,omitempty"`
	// ActiveOnly is set if it has no records of hidden accounts.
	ActiveOnly bool `cbor:"16,keyasint,omitempty"`
	// Lane differs among the versions of an app that exist together. It keeps their logs' positions apart for readers.
	Lane uint32 `cbor:"17,keyasint,omitempty"`
	// Collections are those that it is given, from version.Eighth. Narrowed is set if it began with all.
	Collections []string `cbor:"280,keyasint,omitempty"`
	Narrowed    bool     `cbor:"281,keyasint,omitempty"`
	// Unchecked is set if its build reads only those, and so cannot check the copies' roots.
	Unchecked bool `cbor:"282,keyasint,omitempty"`
}

// Apps returns the shard's apps in order of ID.
func (v View) Apps() (apps []App, err error) {
	err = v.ScanValues(v.Shard.Key(kv.TagAppInfo), nil, func(_, value []byte) error {
		apps = append(apps, App{})
		return cbor.Unmarshal(value, &apps[len(apps)-1])
	})
	return apps, err
}

// App returns one of them, or the zero App.
func (v View) App(id uint32) (a App, err error) {
	_, err = v.Get(v.Shard.Key(kv.TagAppInfo).U32(id), func(value []byte) error { return cbor.Unmarshal(value, &a) })
	return a, err
}

// PutApp adds or updates an app.
func (w *Writes) PutApp(a App) { w.setCBOR(w.Shard.Key(kv.TagAppInfo).U32(a.ID), a) }

// DeleteApp removes an app. Trim its log first. Each replica drops its rows as it merges their layers.
func (w *Writes) DeleteApp(id uint32) {
	w.Delete(w.Shard.Key(kv.TagAppInfo).U32(id))
	for _, tag := range []byte{kv.TagApp, kv.TagLog} {
		prefix := w.Shard.Key(tag).App(id)
		w.DeleteRange(prefix, prefix.End())
	}
}

// HostRows visits the rows that the shard keeps for the hosts it owns.
func (v View) HostRows(fn func(name string, value []byte)) error {
	return v.ScanValues(v.Shard.Key(kv.TagHosts), nil, func(name, value []byte) error {
		fn(string(name), append([]byte{}, value...))
		return nil
	})
}

// PutHostRow writes one of those rows; nil deletes it.
func (w *Writes) PutHostRow(name string, value []byte) {
	if k := w.Shard.Key(kv.TagHosts).Str(name); value == nil {
		w.Delete(k)
	} else {
		w.Set(k, value)
	}
}

// Intend marks id as written but not published.
func (w *Writes) Intend(id uint64) { w.Set(w.Shard.Key(kv.TagIntent).U64(id), nil) }

// Fulfil removes that mark.
func (w *Writes) Fulfil(id uint64) { w.Delete(w.Shard.Key(kv.TagIntent).U64(id)) }

// Intents returns the marked IDs.
func (v View) Intents() ([]uint64, error) { return v.ids(kv.TagIntent) }

// Abandon removes all that v shows under a marked ID.
func (w *Writes) Abandon(v View, id uint64) error {
	for _, tag := range []byte{kv.TagPack, kv.TagStage, kv.TagOldStage, kv.TagRun} {
		if err := w.deletePrefix(v, w.Shard.Key(tag).U64(id)); err != nil {
			return err
		}
	}
	w.Fulfil(id)
	return nil
}

func (v View) ids(tag byte) (ids []uint64, err error) {
	err = v.ScanValues(v.Shard.Key(tag), nil, func(rest, _ []byte) error {
		ids = append(ids, binary.BigEndian.Uint64(rest))
		return nil
	})
	return ids, err
}

// Count brings the header's sums over all repos up to date with a change of one's state.
func (h *Header) Count(old, now *actor.State) {
	h.Records += now.Records - old.Records
	h.Unkept += now.Unkept - old.Unkept
	h.Refused += now.RefusedRecords - old.RefusedRecords
	h.UnsupportedKeys += countIf(now.Uncheckable()) - countIf(old.Uncheckable())
	if lacks := now.Lacks(); lacks && !old.Lacks() {
		h.FilterChange.Lacking++
	} else if !lacks && old.Lacks() {
		h.FilterChange.Lacking--
	}
	h.Owed.add(old, -1)
	h.Owed.add(now, 1)
	h.Repos.Move(old, now)
}
