package store

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// logModel is what an app's log should hold.
type logModel struct {
	*disk
	app   App
	head  uint64
	items []LogItem
	runs  uint64
}

// segment makes a few items that follow the head.
func (m *logModel) segment() []byte {
	var s Items
	for range 1 + m.rng.IntN(4) {
		before := len(s.Bytes)
		// Fourteen bytes make a segment that is as long as a run's pointer.
		item := LogItem{Data: m.text(2, "\x01", strings.Repeat("\x01", 14), strings.Repeat("long", 400)), More: m.rng.IntN(2) == 0}
		if s.Append(item.Data); item.More {
			s.Continue()
		}
		item.start = m.head
		m.head += uint64(len(s.Bytes) - before)
		item.End = m.head
		m.items = append(m.items, item)
	}
	return s.Bytes
}

func (m *logModel) grow(w *Writes) {
	if start := m.head; m.rng.IntN(4) == 0 {
		m.runs++
		for range 1 + m.rng.IntN(3) {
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
	m.write(func(w *Writes) {
		start, err := w.TrimLog(m.View, m.app, upTo)
		require.NoError(m.t, err)
		require.LessOrEqual(m.t, start, upTo)
		m.app.Start = start
	})
	m.items = slices.DeleteFunc(m.items, func(item LogItem) bool { return item.End <= m.app.Start })
}

// compare reads in small pages from a random item on.
func (m *logModel) compare() {
	head, err := m.LogHead(m.app)
	require.NoError(m.t, err)
	require.Equal(m.t, m.head, head)
	from, want := m.app.Start, m.items
	if skip := m.rng.IntN(len(want) + 1); skip > 0 {
		from, want = want[skip-1].End, want[skip:]
	}
	if len(want) > 0 {
		_, err := m.ReadLog(m.app.ID, from+1, 1, true)
		require.ErrorIs(m.t, err, ErrLogPosition)
		loose, err := m.ReadLog(m.app.ID, from+1, 1<<20, false)
		require.NoError(m.t, err)
		require.Equal(m.t, want[1:], append([]LogItem{}, loose...))
	}
	for {
		page, err := m.ReadLog(m.app.ID, from, 1+m.rng.IntN(4000), true)
		require.NoError(m.t, err)
		if len(page) == 0 {
			require.Empty(m.t, want)
			return
		}
		require.Equal(m.t, want[:len(page)], page)
		from, want = page[len(page)-1].End, want[len(page):]
	}
}

func TestLogAgreesWithAListThroughRunsAndTrims(t *testing.T) {
	eachSeed(t, 8, func(t *testing.T, d *disk) {
		start := 1 + d.rng.Uint64N(1000)
		m := &logModel{disk: d, app: App{ID: 255, Start: start}, head: start}
		d.write(func(w *Writes) { w.PutSegment(256, 2, []byte{0, 0}) })
		for range 80 {
			if d.write(m.grow); d.rng.IntN(6) == 0 {
				m.trim(m.app.Start + d.rng.Uint64N(m.head-m.app.Start+1))
			}
			m.compare()
		}
		require.Positive(t, m.runs)
		m.trim(m.head)
		m.compare()
		require.Equal(t, []int{1, 0}, []int{d.count(kv.TagLog), d.count(kv.TagRun)})
	})
}

func TestAPurgedReposItemsAreLeftOutUnderItsName(t *testing.T) {
	eachSeed(t, 1, func(t *testing.T, d *disk) {
		const repo, did = 7, "did:web:gone.example"
		all := []LogItem{{start: 1, End: 4, repo: repo}}
		for _, step := range []struct {
			write func(*Writes)
			name  string
		}{{func(w *Writes) { w.Retire(repo, did) }, did}, {func(w *Writes) { w.Erased(repo) }, ""}} {
			d.write(step.write)
			tail, err := d.TailOf(all, 1)
			require.NoError(t, err)
			require.Equal(t, Tail{Omitted: []string{step.name}, After: 4}, tail)
		}
	})
}

func TestATailPassesAnAccountWhoseWithdrawalIsDue(t *testing.T) {
	eachSeed(t, 1, func(t *testing.T, d *disk) {
		const did = "did:web:hidden.example"
		s := actor.State{ID: 7, Rev: 1, Root: atp.SumCID(atp.CodecCBOR, nil), Apps: 1, Status: actor.Deactivated, Withdraw: true}
		d.write(func(w *Writes) { w.PutState(did, &actor.State{}, &s) })
		tail, err := d.TailOf([]LogItem{{start: 1, End: 4, repo: 7}}, 1)
		require.NoError(t, err)
		require.Equal(t, Tail{Omitted: []string{did}, After: 4}, tail)
	})
}
