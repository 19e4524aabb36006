package engine

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/backup/archive"
	"github.com/larkfeed/atmirror/internal/bucket/membucket"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/store"
)

func (w *world) stateIn(dir, did string) actor.State {
	db := w.openStore(dir)
	state, err := store.View{Reader: db}.State(did)
	require.NoError(w.t, errors.Join(err, db.Close()))
	return state
}

// The salvage loses the state of the first repo, and with "n" its name too. Every kind of order comes between it and the backup.
func TestAShardComesFromOneSourceAndItsOrdersFromAll(t *testing.T) {
	for _, c := range []struct{ lostTags, first string }{{"", "commits"}, {"C", "commits"}, {"n", "commits"}, {"", "inactive"}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			objects, ctx := new(membucket.Bucket), t.Context()
			folder := &archive.Archive{Bucket: objects, Address: "s3://backups/mirror"}
			w := newWorld(t, sized(31, 12, 5), quiet, oneShard, func(c *Config) { c.Backups.Open = objects.Open })
			w.converge()
			did := func(i int) []string { return []string{w.repos()[i].DID()} }
			if c.first == "inactive" {
				w.cause("deactivate", 0)
				w.settlesAs(0, actor.Deactivated)
			}
			require.NoError(t, w.node.Hide(ctx, did(1)))
			var whole bytes.Buffer
			require.NoError(t, w.node.Backups().Write(ctx, &whole, nil))
			saved, err := w.node.Backups().Save(ctx, folder.Address, false)
			require.NoError(t, err)
			then := w.trueRevs()
			w.commitTo(w.repos()[5])
			if c.first == "commits" {
				w.commitTo(w.repos()[0])
				w.converge(w.repos()[0])
			}
			w.converge(w.repos()[5])
			want := query.Exclusions{Erased: did(2), Untracked: did(3), Blocked: did(4), BlockedHosts: []string{"https://spam.example"}}
			require.NoError(t, errors.Join(w.node.Unhide(ctx, did(1)), w.node.Exclude(ctx, want)))
			salvage := w.salvageWithout(c.lostTags, "s"+did(0)[0])
			_, taken, loss, err := backup.StoreSalvage(ctx, folder, bytes.NewReader(salvage))
			require.NoError(t, err)
			require.Empty(t, taken)
			require.Contains(t, loss.Warnings()[0], "restore "+loss.Latest)

			for i, from := range []Config{
				{Restore: combination(t, false, salvage, whole.Bytes())}, {RestoreFrom: folder.Address}, {RestoreFrom: saved.Address},
				{Restore: combination(t, true, whole.Bytes(), salvage)}, {RestoreFrom: loss.Latest},
			} {
				latest := i >= 3
				from.Dir, from.CacheBytes, from.Logger, from.Backups = t.TempDir(), w.cfg.CacheBytes, w.cfg.Logger, w.cfg.Backups
				require.NoError(t, Restore(ctx, from))
				first, other := w.stateIn(from.Dir, did(0)[0]), w.stateIn(from.Dir, did(5)[0])
				require.Equal(t, !latest, first.Loaded(), i)
				require.Equal(t, !latest && c.first != "inactive", first.Served(), i)
				require.Equal(t, !latest, other.Rev == then[did(5)[0]], i)
				w.start(func(c *Config) { c.Dir = from.Dir })
				require.Equal(t, want, w.excluded(), i)
				if c.first == "commits" {
					w.converge(w.repos()[0], w.repos()[1], w.repos()[5])
				}
				require.NoError(t, w.node.Close())
			}
		})
	}
}

// The later directory has lost a repo's state, and has orders of each kind that the earlier lacks.
func TestASalvageOfSeveralDirectoriesHasTheOrdersOfAll(t *testing.T) {
	for _, earlierIsWorse := range []bool{false, true} {
		t.Run(fmt.Sprint(earlierIsWorse), func(t *testing.T) {
			objects, ctx := new(membucket.Bucket), t.Context()
			folder := &archive.Archive{Bucket: objects, Address: "s3://backups/mirror"}
			w := newWorld(t, sized(31, 12, 5), quiet, oneShard, func(c *Config) { c.Backups.Open = objects.Open })
			w.converge()
			did := func(i int) []string { return []string{w.repos()[i].DID()} }
			require.NoError(t, errors.Join(w.node.Hide(ctx, did(1)), w.node.Untrack(ctx, did(3)), w.node.Close()))
			earlier, later := t.TempDir(), w.cfg.Dir
			require.NoError(t, os.CopyFS(earlier, os.DirFS(later)))
			w.start()
			want := query.Exclusions{Erased: did(2), Untracked: did(3), BlockedHosts: []string{"https://spam.example"}}
			require.NoError(t, errors.Join(w.node.Unhide(ctx, did(1)), w.node.Exclude(ctx, want), w.node.Close()))
			spoil := func(dir string, keys ...string) {
				db := w.openStore(dir)
				for _, key := range keys {
					require.NoError(t, db.Set([]byte("\x00\x00s"+key), bytes.Repeat([]byte{0xff}, 30), pebble.NoSync))
				}
				require.NoError(t, errors.Join(db.Flush(), db.Close()))
			}
			if spoil(later, did(0)[0]); earlierIsWorse {
				spoil(earlier, did(0)[0], did(5)[0], did(7)[0])
			}
			file, _ := w.salvageDirs(later, earlier)
			_, _, _, err := backup.StoreSalvage(ctx, folder, bytes.NewReader(file))
			require.NoError(t, err)

			for i, from := range []Config{{Restore: bytes.NewReader(file)}, {Restore: combination(t, false, file)}, {RestoreFrom: folder.Address}} {
				from.Dir, from.CacheBytes, from.Logger, from.Backups, from.Exclusions.Erased = t.TempDir(), w.cfg.CacheBytes, w.cfg.Logger, w.cfg.Backups, []string{}
				require.NoError(t, Restore(ctx, from))
				first := w.stateIn(from.Dir, did(0)[0])
				require.Equal(t, !earlierIsWorse, first.Loaded(), i)
				w.start(func(c *Config) { c.Dir = from.Dir })
				require.Equal(t, want, w.excluded(), i)
			}
		})
	}
}

func TestTracksThatGoWithAYieldingSalvageLeaveAMark(t *testing.T) {
	w := newWorld(t, sized(39, 12, 5), quiet, oneShard, func(c *Config) { c.Chosen, c.DIDs = true, nil })
	early, late := w.repos()[0], w.repos()[1]
	require.NoError(t, w.node.Track(t.Context(), []string{early.DID()}))
	w.converge(early)
	var whole bytes.Buffer
	require.NoError(t, w.node.Backups().Write(t.Context(), &whole, nil))
	require.NoError(t, w.node.Track(t.Context(), []string{late.DID()}))
	w.converge(late)
	restored := Config{Dir: t.TempDir(), CacheBytes: w.cfg.CacheBytes, Logger: w.cfg.Logger, Restore: combination(t, false, w.salvageWithout("ns", "s"+early.DID()), whole.Bytes())}
	require.NoError(t, Restore(t.Context(), restored))
	w.start(func(c *Config) { c.Dir = restored.Dir })
	w.converge(early, late)
	require.Contains(t, w.node.Gaps().Names(), "loss")
	for _, lost := range []bool{true, false} {
		report, err := w.node.Recover(t.Context(), Recovery{})
		require.NoError(t, err)
		require.Equal(t, lost, report.LosesTracks)
		_, err = w.node.Recover(t.Context(), Recovery{AllTracked: true})
		require.NoError(t, err)
	}
	require.NotContains(t, w.node.Gaps().Names(), "loss")
}
