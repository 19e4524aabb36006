package virtual

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/testenv"
)

// playStories runs each in a child that calls playStory.
func playStories(t *testing.T, child string, all []story) {
	t.Parallel()
	for i, s := range all {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			sample(t, i)
			out, err := play(t.Context(), os.Args[0], child, uint64(i), t.TempDir())
			require.NoError(t, err, "%s", out[:min(len(out), 4<<10)])
		})
	}
}

func playStory(t *testing.T, all []story) {
	inBubble(t, func(_ context.Context, t *testing.T) {
		m := newMirror(t.Context(), t)
		defer m.close()
		all[*from].play(m)
		m.converge()
	})
}

func TestAMoveThatShowsLateCostsNoPrivateKey(t *testing.T) {
	playStories(t, "TestLateMoveChild", sealStories())
}

func TestLateMoveChild(t *testing.T) { playStory(t, sealStories()) }

// keeper has an app that notes each load and purge of one account in a private key, and never cleans up.
type keeper struct {
	*mirror
	p *person
}

// bulkyKeys are more than a draft inherits at once.
const bulkyKeys = 300

func (m *mirror) keep() keeper {
	k := keeper{m, m.people[0]}
	m.cfg.Apps = []app.Config{{Name: "keeper", Version: 1, KeepPrivateKeys: true, App: app.Func(func(_ context.Context, c *app.Change, b *app.Batch) error {
		if c.DID != k.p.DID || c.Kind != app.Snapshot && c.Kind != app.Purge {
			return nil
		}
		notes := b.Get([]byte("notes"))
		for i := 0; notes == nil && i < bulkyKeys; i++ {
			b.Put(fmt.Append(nil, i), make([]byte, 8<<10))
		}
		if b.Put([]byte("notes"), fmt.Append(notes, c.Kind, " ")); c.Kind == app.Purge {
			b.Delete([]byte("0"))
		} else {
			b.Index(fmt.Append(nil, c.Time), nil)
		}
		return nil
	})}}
	m.load()
	return k
}

// expect reads what the app has of the account.
func (k keeper) expect(notes string, bulky, indexed int) {
	k.t.Helper()
	keys := []query.Key{{DID: k.p.DID, Key: []byte("notes")}}
	for i := range bulkyKeys {
		keys = append(keys, query.Key{DID: k.p.DID, Key: fmt.Append(nil, i)})
	}
	values, err := k.node.Reader("keeper").Get(k.ctx, keys)
	require.NoError(k.t, err)
	entries, err := k.node.Reader("keeper").Scan(k.ctx, query.Range{})
	require.NoError(k.t, err)
	require.Equal(k.t, []any{notes, bulky, indexed}, []any{string(values[0]), len(bytes.Join(values[1:], nil)) / (8 << 10), len(entries)})
}

func (k keeper) remove() keeper {
	k.with(func() { k.setStatus(k.p, deleted) })
	k.converge()
	k.expect("", 0, 0)
	return k
}

func (k keeper) bringBack(elsewhere bool) keeper {
	k.with(func() {
		if elsewhere {
			k.move(k.p, deleted)
		}
		k.setStatus(k.p, "")
	})
	k.converge()
	return k
}

func (k keeper) hasItsKeys() { k.expect("snapshot purge snapshot ", bulkyKeys-1, 1) }
func (k keeper) beginsAnew() { k.expect("snapshot ", bulkyKeys, 1) }

func sealStories() []story {
	return []story{{"the move shows late", func(m *mirror) {
		m.keep().remove().bringBack(true).hasItsKeys()
	}}, {"the move shows eight minutes late, and costs no purge", func(m *mirror) {
		k := m.keep()
		m.with(func() { m.setStatus(k.p, deleted) })
		time.Sleep(8 * time.Minute)
		require.False(m.t, m.serves(k.p))
		k.bringBack(true).expect("snapshot ", bulkyKeys, 1)
	}}, {"the move shows nine minutes late, which is an open bug", func(m *mirror) {
		k := m.keep()
		m.with(func() { m.setStatus(k.p, deleted) })
		time.Sleep(9 * time.Minute)
		kept := m.info(k.p).Loaded
		testenv.ExpectFailure(m.t, func(t assert.TestingT) { assert.True(t, kept) })
		k.bringBack(true).hasItsKeys()
	}}, {"an app counts the account down, and leaves its key to the mirror", func(m *mirror) {
		key := []byte("counted")
		m.cfg.Apps = []app.Config{{Name: "census", Version: 1, App: app.Func(func(_ context.Context, c *app.Change, b *app.Batch) error {
			if c.Kind == app.Purge {
				b.Add(key, -1)
			} else if b.Get(key) == nil {
				b.Put(key, nil)
				b.Add(key, 1)
			}
			return nil
		})}}
		m.load()
		m.with(func() { m.setStatus(m.people[0], deleted) })
		m.converge()
		keeper{m, m.people[0]}.bringBack(true)
		sums, err := m.node.Reader("census").Sum(m.ctx, [][]byte{key})
		require.NoError(m.t, err)
		require.EqualValues(m.t, len(m.people), sums[0])
	}}, {"that happens twice", func(m *mirror) {
		m.keep().remove().bringBack(true).remove().bringBack(true).expect("snapshot purge snapshot purge snapshot ", bulkyKeys-1, 1)
	}}, {"its host lacks it for a while", func(m *mirror) {
		k := m.keep()
		m.with(func() { k.p.host.awaits = k.p })
		m.promised(func() error { return pick(m.info(k.p).Loaded, errors.New("it is not purged"), nil) })
		m.with(func() { k.p.host.awaits = nil })
		m.converge()
		k.hasItsKeys()
	}}, {"its host announces the deletion, and makes it again", func(m *mirror) {
		m.keep().remove().bringBack(false).beginsAnew()
	}}, {"it returns after six days", func(m *mirror) {
		k := m.keep().remove()
		m.pause(6 * 24 * time.Hour)
		k.bringBack(true).hasItsKeys()
	}}, {"it returns after eight days", func(m *mirror) {
		k := m.keep().remove()
		m.pause(8 * 24 * time.Hour)
		k.bringBack(true).beginsAnew()
	}}, {"it is erased meanwhile", func(m *mirror) {
		k := m.keep().remove()
		require.NoError(m.t, m.node.Erase(m.ctx, []string{k.p.DID}))
		m.promised(func() error {
			err := m.node.Unerase(m.ctx, []string{k.p.DID})
			return errors.Join(err, pick(m.info(k.p).Status == "untracked", nil, errors.New("still erased")))
		})
		m.track(k.p, true)
		k.bringBack(true).beginsAnew()
	}}, {"a backup has none of the sealed keys", func(m *mirror) {
		k := m.keep().remove()
		var file bytes.Buffer
		require.NoError(m.t, m.node.Backups().Write(m.ctx, &file, nil))
		m.restore(&file)
		k.bringBack(true).beginsAnew()
	}}}
}

func (m *mirror) pause(d time.Duration) {
	m.stop()
	time.Sleep(d)
	m.load()
}
