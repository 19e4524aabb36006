package engine

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/mr-tron/base58"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/httpjson"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/verify"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
	"github.com/larkfeed/atmirror/internal/version"
)

const noteCollection = "app.test.note"

func large(rkey string, over int) verifytest.Write {
	return verifytest.Write{Path: noteCollection + "/" + rkey, Record: make([]byte, verify.MaxRecordBytes+over)}
}

func note(rkey string) verifytest.Write {
	return verifytest.Put(noteCollection+"/"+rkey, map[string]any{"text": rkey})
}

func atVersion(v int) func(*Config) {
	return func(c *Config) { c.Versions = version.Range{Oldest: version.Sixth, Newest: v} }
}

// requireRefused waits for the head, and compares what readers, an app, a consumer and the scrub have with the host's records.
func (n *oddNet) requireRefused(rkeys ...string) {
	t, did := n.t, n.repo.DID
	t.Helper()
	n.awaitHead()
	want, cids := n.repo.Entries(), map[string]string{}
	for i, e := range want {
		if cids[e.Path] = e.CID.String(); slices.Contains(rkeys, e.Path[len(noteCollection)+1:]) {
			want[i].Record = atp.Record{}
		}
	}
	listed, err := n.node.ListRecords(t.Context(), did, noteCollection, "", 100, false)
	require.NoError(t, err)
	require.Equal(t, want, undated(listed))
	require.Equal(t, cids, n.indexed(did))

	held, refused, odd := holdings{}, map[string]bool{}, map[string]atp.OddCID{}
	n.eachPart("all", func(part *changelog.Part) {
		held.apply(t, part)
		require.NoError(t, part.EachOp(func(op *atp.Op) {
			require.Equal(t, odd[op.Path], op.OddPrev)
			refused[op.RKey()], odd[op.Path] = op.Refused(), op.Odd
		}))
	})
	require.Equal(t, cids, held[did])
	for _, e := range want {
		require.Equal(t, e.Odd, odd[e.Path])
	}
	for rkey, is := range refused {
		require.Equal(t, slices.Contains(rkeys, rkey), is, rkey)
	}

	p, err := n.node.Progress(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, len(rkeys), p.Refused)
	require.EqualValues(t, len(rkeys), n.await(func(query.RepoInfo) bool { return true }).Refused)
	n.onDisk(did, func(v store.View) error {
		s, _ := v.State(did)
		return v.Check(did, &s, t.Context().Err)
	})
	if exported, err := n.exported(did); len(rkeys) > 0 {
		require.ErrorIs(t, err, query.ErrIncomplete)
	} else {
		require.Equal(t, cids, exported, err)
	}
}

func (n *oddNet) startWatched(configure ...func(*Config)) {
	n.cfg.Apps = []app.Config{{Name: "ledger", Version: 1, App: app.Func(ledger)}}
	n.start(configure...)
	n.eventually(func() error { return n.node.AddConsumer(n.t.Context(), "all", nil) })
}

func (n *oddNet) fetches() (count int) {
	n.with(func() { count = n.asked["getRepo"] })
	return count
}

func TestARefusedRecordFreezesNothing(t *testing.T) {
	n := newOddNet(t)
	otherHash := note("hash")
	otherHash.Hash = 0x1e
	n.repo.Commit(large("a", 1), note("b"), otherHash)
	n.startWatched()
	n.requireRefused("a", "hash")

	before := n.fetches()
	n.send(n.repo.Commit(large("b", 2), note("a"), verifytest.Delete(otherHash.Path)).Frame)
	n.requireRefused("b")
	n.send(n.repo.Commit(large("b", 3)).Frame)
	n.requireRefused("b")
	require.Equal(t, before, n.fetches(), "a commit brought each")

	n.with(func() {
		n.quirks["getRepo"] = func(w http.ResponseWriter, r *http.Request) {
			if since, ok := atp.RevFromText([]byte(r.FormValue("since"))); ok {
				_, _ = w.Write(n.repo.ExportSince(since))
			} else {
				t.Error("a repair asks for the refused records again")
			}
		}
	})
	n.repo.Commit(large("c", 6<<20)) // No stream can carry it.
	n.send(n.repo.Commit(verifytest.Delete(noteCollection + "/first")).Frame)
	n.requireRefused("b", "c")

	var file bytes.Buffer
	require.NoError(t, n.node.Backups().Write(t.Context(), &file, nil))
	restored := Config{Dir: t.TempDir(), CacheBytes: n.cfg.CacheBytes, Logger: n.cfg.Logger, Restore: &file}
	require.NoError(t, Restore(t.Context(), restored))
	n.start(func(c *Config) { c.Dir = restored.Dir })
	n.awaitHead()
	e, err := n.node.Record(t.Context(), query.RecordRef{DID: n.repo.DID, Path: noteCollection + "/c"})
	require.True(t, e.Refused(), err)
}

func TestARecordWithAnyKindOfCIDFreezesNothing(t *testing.T) {
	const sha512, dagJSON, version0, inline = "\x01\x71\x13\x40", "\x01\xa9\x02\x12\x20", "\x12\x20", "\x01\x71\x00\x01"
	odd := func(rkey, prefix string) verifytest.Write {
		w := note(rkey)
		w.Odd = atp.OddCID(prefix + strings.Repeat(rkey, int(prefix[len(prefix)-1])))
		return w
	}
	n := newOddNet(t)
	n.repo.Commit(odd("a", sha512), odd("b", version0))
	n.startWatched(scrubbing)
	n.requireRefused("a", "b")

	before := n.fetches()
	n.send(n.repo.Commit(odd("a", inline), verifytest.Delete(noteCollection+"/b"), odd("c", dagJSON)).Frame)
	n.requireRefused("a", "c")
	require.Equal(t, before, n.fetches(), "a commit brought each")

	n.repo.Commit(note("a"), odd("c", sha512), odd("d", version0))
	n.send(n.repo.SyncFrame)
	n.requireRefused("c", "d")

	n.falsify(n.repo.DID, noteCollection+"/c", falsehood)
	n.eventually(func() error {
		e, err := n.node.Record(t.Context(), query.RecordRef{DID: n.repo.DID, Path: noteCollection + "/c"})
		return unless(err == nil && e.Refused(), "it is not repaired: %v", err)
	})
	n.requireRefused("c", "d")
}

func TestRefusedRecordsComeAndGoByRepairs(t *testing.T) {
	n := newOddNet(t)
	n.startWatched()
	n.requireRefused()
	repair := func(writes ...verifytest.Write) {
		n.repo.Commit(writes...)
		n.send(n.repo.SyncFrame)
	}
	repair(large("first", 1), large("second", 1))
	n.requireRefused("first", "second")
	repair(note("first"), verifytest.Delete(noteCollection+"/second"))
	n.requireRefused()
}

func TestADamagedCopyWithARefusedRecordIsRepaired(t *testing.T) {
	n := newOddNet(t)
	n.repo.Commit(large("a", 1))
	n.startWatched(scrubbing)
	n.requireRefused("a")
	n.falsify(n.repo.DID, noteCollection+"/first", falsehood)
	n.eventually(func() error {
		e, err := n.node.Record(t.Context(), query.RecordRef{DID: n.repo.DID, Path: noteCollection + "/first"})
		return unless(err == nil && !bytes.Equal(e.Record, falsehood), "it is not repaired: %v", err)
	})
	n.requireRefused("a")
}

func TestARefusedRecordWaitsForTheRaise(t *testing.T) {
	n := newOddNet(t)
	n.startWatched(atVersion(version.Sixth))
	n.requireRefused()
	held := n.repo.Head().Rev
	n.send(n.repo.Commit(large("a", 1)).Frame)
	info := n.await(func(info query.RepoInfo) bool { return info.Why != "" })
	require.Contains(t, info.Why, "raised to 7")
	require.Equal(t, held, info.Rev)

	n.start(atVersion(version.Newest))
	n.eventually(func() error { _, err := n.node.cluster.RaiseVersion(t.Context()); return err })
	n.requireRefused("a")
}

func TestACommitWithOptionalFieldsWaitsForTheRaise(t *testing.T) {
	n := newOddNet(t)
	n.startWatched(atVersion(version.Sixth))
	n.requireRefused()
	n.repo.Optional = map[string]any{"time": "now"}
	n.send(n.repo.Commit(note("a")).Frame)
	require.Contains(t, n.await(func(info query.RepoInfo) bool { return info.Why != "" }).Why, "raised to 7")

	n.start(atVersion(version.Newest))
	n.eventually(func() error { _, err := n.node.cluster.RaiseVersion(t.Context()); return err })
	n.requireRefused()
	n.repo.Commit(note("b"))
	n.send(n.repo.SyncFrame)
	n.requireRefused()
}

func TestASeedThatHasRefusedARecordLeavesTheRepoToItsHost(t *testing.T) {
	n := newOddNet(t)
	n.repo.Commit(large("a", 1))
	var asked atomic.Bool
	seed := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if method(r) == "getRepo" {
			asked.Store(true)
			httpjson.WriteError(w, query.ErrIncomplete)
		} else {
			n.serveHost(w, r)
		}
	}))
	t.Cleanup(seed.Close)
	n.startWatched(func(c *Config) { c.SeedFrom = seed.URL })
	n.requireRefused("a")
	require.True(t, asked.Load())
}

func TestARecordThatAnAppHasOverwrittenIsNotStored(t *testing.T) {
	n := newOddNet(t)
	n.start(func(c *Config) {
		c.Apps = []app.Config{{Name: "careless", Version: 1, App: app.Func(func(_ context.Context, c *app.Change, _ *app.Batch) error {
			for op := range c.Ops {
				if op.RKey() == "second" {
					op.Record[len(op.Record)-1] = '!'
				}
			}
			return nil
		})}}
	})
	n.awaitHead()
	n.send(n.repo.Commit(note("second")).Frame)
	n.await(func(info query.RepoInfo) bool { return info.Why != "" || info.Rev == n.repo.Head().Rev })
	e, _ := n.node.Record(t.Context(), query.RecordRef{DID: n.repo.DID, Path: noteCollection + "/second"})
	require.NotContains(t, string(e.Record), "!")
}

func TestAnAccountWithAnUnsupportedKeyIsNotFetchedUntilItHasAnother(t *testing.T) {
	mlDSA := "z" + base58.Encode(append([]byte("\x90\x24"), bytes.Repeat([]byte{7}, 1312)...))
	for _, loaded := range []bool{true, false} {
		for _, v := range []int{version.Sixth, version.Newest} {
			t.Run(fmt.Sprintf("loaded=%t,version=%d", loaded, v), func(t *testing.T) {
				n := newOddNet(t)
				rekey := func(multikey string) {
					n.with(func() { n.multikey = multikey })
					n.send(func(seq atp.Seq) []byte { return n.repo.IdentityFrame(seq, "") })
				}
				unsupported := func() int64 {
					p, err := n.node.Progress(t.Context())
					require.NoError(t, err)
					return p.UnsupportedKeys
				}
				if !loaded {
					rekey(mlDSA)
				}
				if n.start(atVersion(v)); loaded {
					n.awaitHead()
					rekey(mlDSA)
					n.send(n.repo.Commit(note("second")).Frame)
				}
				before := n.fetches()
				if v == version.Newest {
					info := n.await(func(info query.RepoInfo) bool { return info.Retries > 1 })
					require.Contains(t, info.Why, "not supported: ML-DSA-44")
					require.Equal(t, loaded, info.Loaded)
					require.EqualValues(t, 1, unsupported())
				} else {
					n.sweep()
					n.eventually(func() error {
						s := n.storedState(n.repo.DID)
						return unless(s.Key == "" && s.Problem != "" && (!loaded || s.Strikes > 1), "the state is %+v", s)
					})
				}
				require.Equal(t, before, n.fetches())

				n.repo.Rotate()
				rekey("")
				n.sweep()
				n.awaitHead()
				require.Zero(t, unsupported())
			})
		}
	}
}
