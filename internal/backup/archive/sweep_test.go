package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/internal/bucket"
	"github.com/larkfeed/atmirror/internal/bucket/membucket"
)

// omitting leaves the keys that contain a text out of its listings.
type omitting struct {
	bucket.Bucket
	text string
}

func (b omitting) List(ctx context.Context, prefix string) iter.Seq2[bucket.Object, error] {
	return func(yield func(bucket.Object, error) bool) {
		for object, err := range b.Bucket.List(ctx, prefix) {
			if !strings.Contains(object.Key, b.text) && !yield(object, err) {
				return
			}
		}
	}
}

// misreading answers for one key with an error, or else with no bytes.
type misreading struct {
	bucket.Bucket
	key string
	err error
}

func (b misreading) Get(ctx context.Context, key string, offset int64) (io.ReadCloser, error) {
	if key == b.key {
		return io.NopCloser(strings.NewReader("")), b.err
	}
	return b.Bucket.Get(ctx, key, offset)
}

// fiveBackups are an hour apart. The third and the fourth build on the second, and each has left a failed try behind.
// Unless they are linked, their manifests are as version 5 wrote them.
func fiveBackups(t *testing.T, linked bool) (a *Archive, all []*Manifest) {
	a = &Archive{Bucket: new(membucket.Bucket)}
	for i := range 5 {
		m := &Manifest{Begun: Begun{ID: IDAt(time.Now()), Began: time.Now()}}
		if linked && i > 0 {
			m.Previous = all[i-1].ID
		}
		for range 2 {
			var chain Chain
			if i == 2 || i == 3 {
				chain = append(chain, all[i-1].Shards[0]...)
			}
			m.Shards = []Chain{append(chain, Part{Dir: NewDir(0, m.ID)})}
			require.NoError(t, a.WritePart(t.Context(), m.Shards[0], func(w io.Writer, cut func() error) error {
				_, err := io.WriteString(w, "rows")
				return errors.Join(err, cut())
			}))
		}
		require.NoError(t, a.Finish(t.Context(), m))
		all = append(all, m)
		time.Sleep(time.Hour)
	}
	return a, all
}

func TestNoBadReplyMakesASweepHarmABackup(t *testing.T) {
	for name, spoil := range map[string]func(bucket.Bucket, ID) bucket.Bucket{
		"no fault":                func(b bucket.Bucket, _ ID) bucket.Bucket { return b },
		"no manifest is listed":   func(b bucket.Bucket, _ ID) bucket.Bucket { return omitting{b, backupsDir} },
		"no part is listed":       func(b bucket.Bucket, _ ID) bucket.Bucket { return omitting{b, shardsDir} },
		"a manifest is unlisted":  func(b bucket.Bucket, id ID) bucket.Bucket { return omitting{b, id.key()} },
		"all of it is unlisted":   func(b bucket.Bucket, id ID) bucket.Bucket { return omitting{b, string(id)} },
		"a manifest comes empty":  func(b bucket.Bucket, id ID) bucket.Bucket { return misreading{b, id.key(), nil} },
		"a manifest is not found": func(b bucket.Bucket, id ID) bucket.Bucket { return misreading{b, id.key(), fs.ErrNotExist} },
		"a manifest's read fails": func(b bucket.Bucket, id ID) bucket.Bucket { return misreading{b, id.key(), io.ErrUnexpectedEOF} },
	} {
		for i := range 10 {
			victim, linked := i%5, i < 5
			t.Run(fmt.Sprint(name, " ", victim, ", linked ", linked), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					a, all := fiveBackups(t, linked)
					kept, last := all[3:], all[4].ID
					harm := func() (found error) {
						for _, m := range kept {
							_, err := a.Manifest(t.Context(), m.ID)
							require.NoError(t, err)
							for _, p := range m.Shards[0] {
								r := a.ReadPart(t.Context(), p)
								defer r.Close()
								found = errors.Join(found, r.Check())
							}
						}
						return found
					}
					t.Log((&Archive{Bucket: spoil(a.Bucket, all[victim].ID)}).Sweep(t.Context(), last, kept[0].Began, last))
					require.NoError(t, harm())

					require.NoError(t, a.Sweep(t.Context(), last, kept[0].Began, last))
					require.NoError(t, harm())
					ids, err := a.IDs(t.Context())
					require.NoError(t, err)
					require.Equal(t, []ID{kept[0].ID, last}, ids)
					parts, err := a.Stored(t.Context(), 0)
					require.NoError(t, err)
					if !linked { // Until no kept manifest may hide another.
						next := &Manifest{Begun: Begun{ID: IDAt(time.Now()), Began: time.Now()}, Previous: last, Shards: append(all[3].Shards, all[4].Shards...)}
						require.NoError(t, a.Finish(t.Context(), next))
						require.NoError(t, a.Sweep(t.Context(), next.ID, next.Began, next.ID))
						parts, err = a.Stored(t.Context(), 0)
						require.NoError(t, err)
					}
					require.Len(t, parts, 4, "the next sweep deletes all the rest")
				})
			})
		}
	}
}

func TestABackupFromASlowClockIsKeptForItsWholeTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const day = 24 * time.Hour
		a, last := &Archive{Bucket: new(membucket.Bucket)}, ID("")
		finish := func(began time.Time) []ID {
			m := &Manifest{Begun: Begun{ID: IDAt(began), Began: began}, Previous: last, Shards: []Chain{{{Dir: NewDir(0, IDAt(began))}}}}
			last = m.ID
			require.NoError(t, errors.Join(a.Finish(t.Context(), m), a.Sweep(t.Context(), last, began.Add(-14*day), last)))
			ids, err := a.IDs(t.Context())
			require.NoError(t, err)
			return ids
		}
		slow := finish(time.Now().Add(-30 * day))[0]
		time.Sleep(13 * day)
		require.Contains(t, finish(time.Now()), slow)
		time.Sleep(2 * day)
		require.NotContains(t, finish(time.Now()), slow)
	})
}

func TestADamagedManifestKeepsOnlyItsOwnChain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, all := fiveBackups(t, true)
		require.NoError(t, a.Put(t.Context(), all[3].ID.key(), strings.NewReader("damaged")))
		require.ErrorIs(t, a.Sweep(t.Context(), all[4].ID, all[3].Began, all[4].ID), ErrDamaged)
		parts, err := a.Stored(t.Context(), 0)
		require.NoError(t, err)
		require.True(t, parts.Has(all[3].Shards[0]))
		require.NotContains(t, parts, all[0].Shards[0][0].Dir)
	})
}

func TestWritersWhoChooseTogetherGetDifferentIDs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, least, ids := &Archive{Bucket: &membucket.Bucket{ListLag: time.Second}}, IDAt(time.Now()), make([]ID, 100)
		var writers errgroup.Group
		for i := range ids {
			writers.Go(func() (err error) { ids[i], err = a.Reserve(t.Context(), least); return err })
		}
		require.NoError(t, writers.Wait())
		slices.Sort(ids)
		require.Len(t, slices.Compact(ids), 100)
	})
}
