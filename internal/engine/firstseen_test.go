package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
	"github.com/larkfeed/atmirror/internal/version"
)

const otherCollection = "app.test.other"

// timesByPath has when each record was first seen.
type timesByPath map[string]atp.Micros

// undated makes entries comparable with a host's.
func undated(entries []atp.Entry) []atp.Entry {
	for i := range entries {
		entries[i].FirstSeen = 0
	}
	return entries
}

// byArrival keys its index by FirstSeen, so a delete with another time leaves an entry behind.
func byArrival(v int) app.Config {
	return app.Config{Name: "arrivals", Version: v, ActiveOnly: true, App: app.Func(func(_ context.Context, c *app.Change, b *app.Batch) error {
		for op := range c.Ops {
			key := append(op.FirstSeen.Append(nil), op.Path...)
			if c.Kind == app.Commit && op.Action == atp.Create && op.FirstSeen != 0 && op.FirstSeen != atp.MicrosAt(c.Time) {
				return fmt.Errorf("%s has another time than its commit", op.Path)
			} else if op.Action == atp.Delete {
				b.Unindex(key)
			} else {
				b.Index(key, []byte{1})
			}
		}
		return nil
	})}
}

// arrivals is one account, and what the mirror should say of its records.
type arrivals struct {
	*oddNet
	version int
	// live says of each record whether it should have a time, and times has those that were seen.
	live  map[string]bool
	times timesByPath
}

func newArrivals(t *testing.T, configure ...func(*Config)) *arrivals {
	a := &arrivals{oddNet: newOddNet(t), version: 1, live: map[string]bool{noteCollection + "/first": false}, times: timesByPath{}}
	a.cfg.Apps = []app.Config{byArrival(1)}
	a.start(configure...)
	a.awaitHead()
	return a
}

// write makes a commit, which the stream either carries or misses.
func (a *arrivals) write(streamed bool, writes ...verifytest.Write) {
	for _, w := range writes {
		if _, exists := a.live[w.Path]; w.Record == nil {
			delete(a.live, w.Path)
			delete(a.times, w.Path)
		} else if !exists {
			a.live[w.Path] = streamed
		}
	}
	var frame func(atp.Seq) []byte
	if a.with(func() { frame = a.repo.Commit(writes...).Frame }); !streamed {
		frame = a.repo.SyncFrame
	}
	a.send(frame)
	a.awaitHead()
}

func (a *arrivals) read() timesByPath {
	have := timesByPath{}
	for _, collection := range []string{noteCollection, otherCollection} {
		for after := ""; ; {
			page, err := a.node.ListRecords(a.t.Context(), a.repo.DID, collection, after, 1000, false)
			if require.NoError(a.t, err); len(page) == 0 {
				break
			}
			for _, e := range page {
				have[e.Path], after = e.FirstSeen, e.Path[len(collection)+1:]
			}
		}
	}
	return have
}

// check compares reads, the app's index and these consumers with the model.
func (a *arrivals) check(consumers ...*follower) {
	t := a.t
	t.Helper()
	have := a.read()
	require.Len(t, have, len(a.live))
	for path, live := range a.live {
		if _, known := a.times[path]; !known {
			require.Equal(t, live, have[path] != 0, path)
			a.times[path] = have[path]
		}
	}
	require.Equal(t, a.times, have)
	for _, path := range slices.Sorted(maps.Keys(have))[:min(len(have), 20)] {
		batch, err := a.node.Records(t.Context(), []query.RecordRef{{DID: a.repo.DID, Path: path}})
		require.NoError(t, err)
		require.Equal(t, have[path], batch[0].FirstSeen, path)
	}
	a.eventually(func() error {
		indexed, entries := timesByPath{}, 0
		for rg := (query.Range{Limit: 1000}); ; {
			page, err := a.node.Reader("arrivals").Scan(t.Context(), rg)
			if err != nil || len(page) == 0 {
				return errors.Join(err, unless(entries == len(have) && maps.Equal(have, indexed), "the app has %v, and not %v", indexed, have))
			}
			for _, e := range page {
				indexed[string(e.Key[atp.MicrosBytes:])], rg.After, entries = atp.MicrosFrom(e.Key), e.Cursor, entries+1
			}
		}
	})
	for _, f := range consumers {
		require.NoError(t, f.readUntil(func() bool { return maps.Equal(have, f.times[a.repo.DID]) }))
	}
	a.onDisk(a.repo.DID, func(v store.View) error {
		s, _ := v.State(a.repo.DID)
		return v.Check(a.repo.DID, &s, t.Context().Err)
	})
}

func (a *arrivals) fold() {
	a.eventually(func() error {
		if l, leading := a.node.leaders.Load(0); leading {
			l.(*shard.Leader).FoldLater(a.t.Context(), a.repo.DID)
		}
		s, err := a.node.local(0).State(a.repo.DID)
		return errors.Join(err, unless(s.Rows < shard.FoldQuiet, "it has %d rows", s.Rows))
	})
}

func (a *arrivals) setStatus(status string) {
	a.with(func() { a.hostStatus, a.relayStatus = status, status })
	a.announce(status)
	a.await(func(info query.RepoInfo) bool { return info.Active == (status == "") })
}

func TestARecordKeepsTheTimeAtWhichItWasFirstSeen(t *testing.T) {
	for seed := range uint64(2) {
		runHeavy(t, fmt.Sprint(seed), func(t *testing.T) {
			a, random := newArrivals(t), rand.New(rand.NewPCG(seed, 62))
			steady, active := a.follower("steady"), a.follower("active")
			active.options.Spec.ActiveOnly = true
			some := func(count, padding int) (writes []verifytest.Write) {
				for _, n := range random.Perm(60)[:count] {
					path := []string{noteCollection + "/" + fmt.Sprint(n), otherCollection + "/" + atp.Rev(1<<60+n<<20).String()}[n%2]
					if _, exists := a.live[path]; exists && random.IntN(2) == 0 {
						writes = append(writes, verifytest.Delete(path))
					} else {
						writes = append(writes, verifytest.Put(path, map[string]any{"n": random.Int32(), "text": strings.Repeat("x", padding)}))
					}
				}
				return writes
			}
			steps := []func(){
				func() { a.write(true, some(20, 0)...) },
				func() { a.write(true, some(30, 40<<10)...); a.write(true, some(60, 0)...) }, // The old records are too large to hold.
				func() { a.write(false, some(10, 0)...) },
				func() { a.write(false, some(40, 40<<10)...) }, // It gets a new copy.
				a.fold,
				func() { a.setStatus("deactivated"); a.setStatus("") },
				func() { a.version++; a.start(versions(byArrival(a.version))) },
				func() { // The same record again gives the same root.
					same := verifytest.Put(noteCollection+"/0", map[string]any{"n": 0})
					a.write(true, same)
					a.check()
					a.write(true, verifytest.Delete(same.Path))
					a.write(true, same)
				},
				func() { // A consumer that is granted the repo is sent it with the later changes undone.
					late := a.follower(fmt.Sprint("late", random.Int32()))
					require.NoError(t, late.readUntil(func() bool { return true }))
					_, err := a.node.Grant(t.Context(), 0, late.options.Name, math.MaxInt32)
					require.NoError(t, err)
					a.write(true, some(30, 0)...)
					a.check(late)
				},
				func() {
					for _, kept := range []string{noteCollection, "*"} {
						require.NoError(t, a.node.SetCollections(t.Context(), []string{kept}))
						a.awaitKept(settled)
						a.write(true, some(20, 0)[:1+random.IntN(19)]...)
						for path := range a.live {
							if kept != "*" && strings.HasPrefix(path, otherCollection) {
								a.live[path], a.times[path] = false, 0
							}
						}
					}
				},
			}
			for _, i := range random.Perm(2 * len(steps)) {
				a.write(true, some(10, 0)...)
				a.check()
				steps[i%len(steps)]()
				a.check(steady, active)
			}
			require.Empty(t, steady.replaced)

			var file bytes.Buffer
			require.NoError(t, a.node.Backups().Write(t.Context(), &file, nil))
			restored := Config{Dir: t.TempDir(), CacheBytes: a.cfg.CacheBytes, Logger: a.cfg.Logger, Restore: &file}
			require.NoError(t, Restore(t.Context(), restored))
			a.start(func(c *Config) { c.Dir = restored.Dir })
			a.awaitHead()
			a.check()
		})
	}
}

func TestACommitBeforeTheRaiseHasNoTime(t *testing.T) {
	a := newArrivals(t, atVersion(version.Seventh))
	a.write(true, note("early"))
	a.live[noteCollection+"/early"] = false
	a.check()
	a.start(atVersion(version.Newest))
	a.eventually(func() error { _, err := a.node.cluster.RaiseVersion(t.Context()); return err })
	a.write(true, note("late"), verifytest.Put(noteCollection+"/early", map[string]any{"n": 2}))
	a.check(a.follower("all"))
}

// damage stores an op behind the log's back, and waits until the scrub has had the copy written anew.
func (a *arrivals) damage(op atp.Op) {
	var copyID uint64
	a.onDisk(a.repo.DID, func(v store.View) error {
		s, err := v.State(a.repo.DID)
		writes, batch := v.Shard.NewWrites(), a.node.db.NewBatch()
		copyID = s.Copy
		writes.PutOp(s.Copy, op)
		return errors.Join(err, batch.SetRepr(writes.Repr()), batch.Commit(pebble.NoSync))
	})
	a.eventually(func() error {
		s, err := a.node.local(0).State(a.repo.DID)
		return errors.Join(err, unless(s.Copy != copyID && !s.Damaged, "it is not mended"))
	})
}

func TestAMendKeepsTheTimesOrSaysThatItHasNot(t *testing.T) {
	a, path := newArrivals(t, scrubbing), noteCollection+"/a"
	plain, replacing := a.follower("plain"), a.follower("replacing")
	replacing.options.Replace = true
	a.write(true, note("a"), note("b"))
	a.check(plain, replacing)

	a.damage(atp.Op{Action: atp.Update, Path: path, CID: atp.SumCID(atp.CodecCBOR, falsehood), Record: falsehood, FirstSeen: a.times[path]})
	a.write(true, note("c"))
	a.check(plain, replacing)
	a.awaitMended(a.repo.DID, 0)
	require.Empty(t, replacing.replaced)

	a.damage(atp.Op{Action: atp.Delete, Path: path})
	a.times[path] = 0
	a.awaitMended(a.repo.DID, 1)
	a.check(replacing)
	require.ErrorIs(t, plain.readUntil(func() bool { return false }), changelog.ErrLapsed)
}
