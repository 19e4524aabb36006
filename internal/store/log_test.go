package store_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/storetest"
)

// logModel is what an app's log should hold.
type logModel struct {
	*storetest.Disk
	app   store.App
	head  uint64
	items []store.LogItem
	runs  uint64
}

// segment makes a few items that follow the head.
func (m *logModel) segment() []byte {
	var s store.Items
	for range 1 + m.Rand.IntN(4) {
		before := len(s.Bytes)
		// Fourteen bytes make a segment that is as long as a run's pointer.
		item := store.LogItem{Data: m.Text(2, "\x01", strings.Repeat("\x01", 14), strings.Repeat("long", 400)), More: m.Rand.IntN(2) == 0}
		if s.Append(item.Data); item.More {
			s.Continue()
		}
		item.SetStart(m.head)
		m.head += uint64(len(s.Bytes) - before)
		item.End = m.head
		m.items = append(m.items, item)
	}
	return s.Bytes
}

func (m *logModel) grow(w *store.Writes) {
	if start := m.head; m.Rand.IntN(4) == 0 {
		m.runs++
		for range 1 + m.Rand.IntN(3) {
			part := m.segment()
			w.PutRunPart(m.runs, m.head-start, part)
		}
		w.PutRun(m.app.ID, m.head, m.runs, m.head-start)
	} else {
		segment := m.segment()
		w.PutSegment(m.app.ID, m.head, segment)
	}
}

func (m *logModel) trim(upTo uint64) {
	m.Write(func(w *store.Writes) {
		start, err := w.TrimLog(m.View, m.app, upTo)
		require.NoError(m.T, err)
		require.LessOrEqual(m.T, start, upTo)
		m.app.Start = start
	})
	m.items = slices.DeleteFunc(m.items, func(item store.LogItem) bool { return item.End <= m.app.Start })
}

// compare reads in small pages from a random item on.
func (m *logModel) compare() {
	head, err := m.LogHead(m.app)
	require.NoError(m.T, err)
	require.Equal(m.T, m.head, head)
	from, want := m.app.Start, m.items
	if skip := m.Rand.IntN(len(want) + 1); skip > 0 {
		from, want = want[skip-1].End, want[skip:]
	}
	if len(want) > 0 {
		_, err := m.ReadLog(m.app.ID, from+1, 1, true)
		require.ErrorIs(m.T, err, store.ErrLogPosition)
		loose, err := m.ReadLog(m.app.ID, from+1, 1<<20, false)
		require.NoError(m.T, err)
		require.Equal(m.T, want[1:], append([]store.LogItem{}, loose...))
	}
	for {
		page, err := m.ReadLog(m.app.ID, from, 1+m.Rand.IntN(4000), true)
		require.NoError(m.T, err)
		if len(page) == 0 {
			require.Empty(m.T, want)
			return
		}
		require.Equal(m.T, want[:len(page)], page)
		from, want = page[len(page)-1].End, want[len(page):]
	}
}

func TestLogAgreesWithAListThroughRunsAndTrims(t *testing.T) {
	storetest.EachSeed(t, 8, func(t *testing.T, d *storetest.Disk) {
		start := 1 + d.Rand.Uint64N(1000)
		m := &logModel{Disk: d, app: store.App{ID: 255, Start: start}, head: start}
		d.Write(func(w *store.Writes) { w.PutSegment(256, 2, []byte{0, 0}) })
		for range 80 {
			if d.Write(m.grow); d.Rand.IntN(6) == 0 {
				m.trim(m.app.Start + d.Rand.Uint64N(m.head-m.app.Start+1))
			}
			m.compare()
		}
		require.Positive(t, m.runs)
		m.trim(m.head)
		m.compare()
		require.Equal(t, []int{1, 0}, []int{d.Count(kv.TagLog), d.Count(kv.TagRun)})
	})
}

func TestAPurgedReposItemsAreLeftOutUnderItsName(t *testing.T) {
	storetest.EachSeed(t, 1, func(t *testing.T, d *storetest.Disk) {
		const repo, did = 7, "did:web:gone.example"
		all := []store.LogItem{store.NewLogItem(1, 4, repo)}
		for _, step := range []struct {
			write func(*store.Writes)
			name  string
		}{{func(w *store.Writes) { w.Retire(repo, did) }, did}, {func(w *store.Writes) { w.Erased(repo) }, ""}} {
			d.Write(step.write)
			tail, err := d.TailOf(all, 1)
			require.NoError(t, err)
			require.Equal(t, store.Tail{Omitted: []string{step.name}, After: 4}, tail)
		}
	})
}

func TestATailPassesAnAccountWhoseWithdrawalIsDue(t *testing.T) {
	storetest.EachSeed(t, 1, func(t *testing.T, d *storetest.Disk) {
		const did = "did:web:hidden.example"
		s := actor.State{ID: 7, Rev: 1, Root: atp.SumCID(atp.CodecCBOR, nil), Apps: 1, Status: actor.Deactivated, Withdraw: true}
		d.Write(func(w *store.Writes) { w.PutState(did, &actor.State{}, &s) })
		tail, err := d.TailOf([]store.LogItem{store.NewLogItem(1, 4, 7)}, 1)
		require.NoError(t, err)
		require.Equal(t, store.Tail{Omitted: []string{did}, After: 4}, tail)
	})
}
