package virtual

import (
	"bytes"
	"context"
	"log/slog"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

func TestAppsThatLeaveTheirKeysToTheMirrorStayExactAfterAReturn(t *testing.T) {
	playStories(t, "TestReturnChild", returnStories())
}

func TestReturnChild(t *testing.T) { playStory(t, returnStories()) }

// noted is the one key of each of these apps, and the path of a record that the account has before its purge, and not at its return.
var noted = []byte("app.test.note/b")

func (m *mirror) writeNoted() {
	p := m.people[0]
	m.with(func() { m.publish(p, p.Commit(verifytest.Put(string(noted), map[string]any{})).Frame) })
	m.converge()
}

func (m *mirror) purgeAndReturn(apply func(*app.Change, *app.Batch)) {
	m.purgeAndReturnKeeping(false, apply)
}

func (m *mirror) purgeAndReturnKeeping(keys bool, apply func(*app.Change, *app.Batch)) {
	k := keeper{m, m.people[0]}
	m.cfg.Apps = []app.Config{{Name: "notes", Version: 1, KeepPrivateKeys: keys, App: app.Func(func(_ context.Context, c *app.Change, b *app.Batch) error {
		if c.DID == k.p.DID {
			apply(c, b)
		}
		return nil
	})}}
	m.load()
	m.writeNoted()
	m.with(func() { m.setStatus(k.p, deleted) })
	m.converge()
	m.load()
	m.with(func() { k.p.Commit(verifytest.Delete(string(noted))) })
	k.bringBack(true)
}

// notes is what the app has under its key.
type notes struct {
	private string
	counted int64
	indexed int
}

func (m *mirror) notes() notes {
	r := m.node.Reader("notes")
	values, err := r.Get(m.ctx, []query.Key{{DID: m.people[0].DID, Key: noted}})
	require.NoError(m.t, err)
	sums, err := r.Sum(m.ctx, [][]byte{noted})
	require.NoError(m.t, err)
	entries, err := r.Scan(m.ctx, query.Range{})
	require.NoError(m.t, err)
	return notes{string(values[0]), sums[0], len(entries)}
}

func addStroke(b *app.Batch, key []byte) { b.Put(key, append(b.Get(key), 'I')) }

// countRecords is an app with a key for each record. It leaves a purged account's to the mirror.
func countRecords(key func(path string) []byte) func(*app.Change, *app.Batch) {
	return func(c *app.Change, b *app.Batch) {
		for op := range c.Ops {
			if b.Add(noted, pick[int64](op.Action == atp.Delete, -1, 1)); op.Action != atp.Delete {
				addStroke(b, key(op.Path))
			} else if c.Kind != app.Purge {
				b.Delete(key(op.Path))
			}
		}
	}
}

func countCommits(c *app.Change, b *app.Batch) {
	if c.Kind == app.Commit {
		addStroke(b, noted)
	}
	for op := range c.Ops {
		b.Add(noted, pick[int64](op.Action == atp.Delete, -1, 1))
	}
}

// keyWarnings is a log that counts the lines which name the option.
type keyWarnings struct{ atomic.Int32 }

func (w *keyWarnings) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("KeepPrivateKeys")) {
		w.Add(1)
	}
	return len(line), nil
}

func (m *mirror) countWarningsOfKeys() *keyWarnings {
	w := new(keyWarnings)
	m.cfg.Logger = slog.New(slog.NewTextHandler(w, &slog.HandlerOptions{Level: slog.LevelWarn}))
	return w
}

func returnStories() []story {
	return []story{{"it counts live commits, which no load gives back, and keeps its keys", func(m *mirror) {
		warnings := m.countWarningsOfKeys()
		m.purgeAndReturnKeeping(true, countCommits)
		require.Equal(m.t, notes{"I", 1, 0}, m.notes())
		require.Zero(m.t, warnings.Load())
	}}, {"it counts live commits, and is told that it has lost its key", func(m *mirror) {
		warnings := m.countWarningsOfKeys()
		m.purgeAndReturn(countCommits)
		require.Equal(m.t, notes{"", 1, 0}, m.notes())
		require.EqualValues(m.t, 1, warnings.Load())
	}}, {"it deletes its key in the purge, and is told nothing", func(m *mirror) {
		warnings := m.countWarningsOfKeys()
		m.purgeAndReturn(func(c *app.Change, b *app.Batch) {
			if countCommits(c, b); c.Kind == app.Purge {
				b.Delete(noted)
			}
		})
		require.Equal(m.t, notes{"", 1, 0}, m.notes())
		require.Zero(m.t, warnings.Load())
	}}, {"it indexes each account once", func(m *mirror) {
		m.purgeAndReturn(func(_ *app.Change, b *app.Batch) {
			if b.Get(noted) == nil {
				addStroke(b, noted)
				b.Index(noted, nil)
			}
		})
		require.Equal(m.t, notes{"I", 0, 1}, m.notes())
	}}, {"it counts the records that it is given", func(m *mirror) {
		m.purgeAndReturn(func(c *app.Change, b *app.Batch) {
			for op := range c.Ops {
				if op.Action == atp.Create {
					addStroke(b, noted)
				}
			}
		})
		require.Equal(m.t, notes{"I", 0, 0}, m.notes())
	}}, {"it has a key for each record, and passes over a purge", func(m *mirror) {
		m.purgeAndReturn(func(c *app.Change, b *app.Batch) {
			if c.Kind != app.Purge {
				for op := range c.Ops {
					addStroke(b, []byte(op.Path))
				}
			}
		})
		require.Zero(m.t, m.notes())
	}}, {"it has a key for each record, and only counts down in a purge", func(m *mirror) {
		m.purgeAndReturn(countRecords(func(path string) []byte { return []byte(path) }))
		require.Equal(m.t, notes{"", 1, 0}, m.notes())
	}}, {"its keys do not show which records they stand for", func(m *mirror) {
		m.purgeAndReturn(countRecords(func(path string) []byte { return pick(path == string(noted), noted, []byte("other")) }))
		require.Empty(m.t, m.notes().private)
	}}, {"it takes back what its key says that it has counted", func(m *mirror) {
		m.purgeAndReturn(func(c *app.Change, b *app.Batch) {
			if counted := b.Get(noted) != nil; c.Kind == app.Purge && counted {
				b.Add(noted, -1)
			} else if c.Kind == app.Commit && !counted {
				addStroke(b, noted)
				b.Add(noted, 1)
			}
		})
		m.writeNoted()
		require.Equal(m.t, notes{"I", 1, 0}, m.notes())
	}}, {"it writes a key in the purge", func(m *mirror) {
		m.purgeAndReturn(func(c *app.Change, b *app.Batch) {
			if !c.Active {
				addStroke(b, noted)
			}
		})
		require.Zero(m.t, m.notes())
	}}, {"it deletes a key at the return", func(m *mirror) {
		m.purgeAndReturn(func(c *app.Change, b *app.Batch) {
			if c.Active {
				b.Delete(noted)
			} else if c.Kind == app.Status {
				addStroke(b, noted)
			}
		})
		require.Zero(m.t, m.notes())
	}}, {"it notes a passing state just as another notes its commits", func(m *mirror) {
		m.purgeAndReturn(func(c *app.Change, b *app.Batch) {
			if c.Kind == app.Status {
				b.Put(noted, []byte(c.Status))
			}
		})
		require.Zero(m.t, m.notes())
	}}}
}
