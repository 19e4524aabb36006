package change

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/version"
)

// pinningLead side-loads every row, and counts the pins that are held.
type pinningLead struct {
	entry.Lead
	strained atomic.Bool
	pins     atomic.Int64
}

func (l *pinningLead) Strained() bool                 { return l.strained.Load() }
func (*pinningLead) Propose(_ []byte, applied func()) { go applied() }

func (l *pinningLead) SideLoad(_ []byte, spread func()) (lean []byte, release func()) {
	l.pins.Add(1)
	spread()
	return new(pebble.Batch).Repr(), func() { l.pins.Add(-1) }
}

func TestALoadThatIsHeldUpPinsNoFile(t *testing.T) {
	for name, parts := range map[string]int{"within a part": 1, "between parts": entryBodyBytes / entry.PartBytes} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			lead := new(pinningLead)
			log := entry.NewLog(ctx, entry.Config{Lead: lead, Stats: new(entry.Stats), Spacing: new(entry.Spacing)}, store.Header{Format: version.Eighth})
			p := &Prepared{shard: &Shard{Log: log}, ctx: sched.New().For(ctx, sched.Load), paced: true, Writes: store.Shard(0).NewWrites()}
			load := func() error {
				p.Writes.Repeat(pebble.InternalKeyKindSet, []byte{0, 0, 'p', 1}, make([]byte, entry.PartBytes))
				return p.spill()
			}
			for range parts {
				require.NoError(t, load())
			}
			lead.strained.Store(true)
			go func() {
				for load() == nil {
				}
			}()
			time.Sleep(time.Minute)
			require.Zero(t, lead.pins.Load(), name)
		})
	}
}
