package changelog_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/changelog/changelogtest"
	"github.com/larkfeed/atmirror/internal/store"
)

// The reader uses all that it is permitted, and acks some of it.
func TestNoSlotIsGivenOutTwiceInAnyOrderOfRestoresAndShifts(t *testing.T) {
	for seed := range uint64(8) {
		synctest.Test(t, func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 0))
			m := &mirror{t: t, db: changelogtest.NewStore(t), era: changelog.Era{Cluster: 1, Rewound: 1, DatedShards: 1 + r.IntN(64), Ahead: seed % 2 << 50}}
			m.Shard = changelogtest.Lead(t, m.db, 0, m.era)
			backups := []backup{m.backup()}
			var used uint64
			for range 40 {
				m.Update(func(u changelog.Update, cs *changelog.Consumers) { cs.Resume(u, "tap"); cs.Drop(u, "tap", 0) }) // The drop only admits one that the shard lacks.
				opened, err := m.Open(changelog.Opening{Name: "tap", Numbered: true})
				require.NoError(t, err)
				wish, next := changelog.Wish{Name: "tap", Connection: opened.Connection, Shift: opened.Consumer.SlotShift}, opened.From
				require.GreaterOrEqual(t, next.Slot+wish.Shift, used, "seed %d", seed)

				time.Sleep(time.Millisecond + time.Duration(r.Int64N(int64(time.Second))))
				m.Update(func(u changelog.Update, cs *changelog.Consumers) {
					next.Log, err = cs.Permit(u, wish)
					used = m.era.SlotAt(next.Log)
					require.Greater(t, used, next.Slot+wish.Shift, "the shift has run ahead of the date")
					next.Slot += r.Uint64N(used - wish.Shift - next.Slot)
					cs.Ack(u, changelog.Acked{Name: "tap", Connection: opened.Connection, Position: next})
				})
				require.NoError(t, err)
				time.Sleep(time.Millisecond)
				switch backups = append(backups, m.backup()); r.IntN(4) {
				case 0:
					m.Update(func(u changelog.Update, cs *changelog.Consumers) { cs.Renumber(u, math.MaxUint64) })
				case 1:
					m.notePossibleLoss(m.tick())
				case 2:
					m.Update(func(u changelog.Update, cs *changelog.Consumers) {
						cs.Drop(u, "tap", math.MaxUint64)
						require.NoError(t, cs.Delete(u, m.View, "tap"))
					})
				default:
					m.rewind(backups[r.IntN(len(backups))])
					m.era.Cluster, m.era.Rewound = m.era.Cluster+2, m.era.Rewound+1
					m.Shard = changelogtest.Lead(t, m.db, 0, m.era)
				}
				m.Update(func(u changelog.Update, cs *changelog.Consumers) { _, err = cs.Permit(u, wish) })
				require.Error(t, err, "the old reader goes on")
			}
		})
	}
}

// The reader would wait for the date to catch up with all that it had ever acked.
func TestAConsumerOfFormat1GoesOnAtTheDateAfterARestore(t *testing.T) {
	const acked = 1 << 40
	era := changelog.Era{Cluster: 1, Rewound: 1, DatedShards: 64}
	s := changelogtest.Lead(t, changelogtest.NewStore(t), 0, era, changelog.Format1Consumer{App: store.App{ID: 1, Name: "tap", Start: 1, Acked: acked}, Head: acked})
	s.Update(func(u changelog.Update, cs *changelog.Consumers) { cs.Resume(u, "tap") })
	opened, err := s.Open(changelog.Opening{Name: "tap", Numbered: true})
	require.NoError(t, err)
	next := opened.From.Own + opened.Consumer.SlotShift
	require.LessOrEqual(t, next, era.SlotAt(opened.Head))
	require.GreaterOrEqual(t, next, era.SlotAt(opened.Consumer.Began))
}

func TestAnUpgradeStopsOnlyTheConsumersThatARestoreOfFormat1HadStopped(t *testing.T) {
	era := changelog.Era{Cluster: 1, Rewound: 24 * time.Hour}
	s := changelogtest.Lead(t, changelogtest.NewStore(t), 0, era,
		changelog.Format1Consumer{App: store.App{ID: 1, Name: "stopped", Start: 1, Acked: 1}, Head: 1},
		changelog.Format1Consumer{App: store.App{ID: 2, Name: "running", Start: 1, Acked: 1, Rewound: era.Rewound}, Head: 1})
	for _, from := range []changelog.Position{{}, {Own: 1}} {
		_, err := s.Open(changelog.Opening{Name: "running", From: from})
		require.NoError(t, err)
		_, err = s.Open(changelog.Opening{Name: "stopped", From: from})
		require.ErrorIs(t, err, changelog.ErrRestored)
	}
}

// Slots that keep to the date are too few for one to each byte.
func TestABacklogOfFormat1TakesASlotForEachEventAfterARestore(t *testing.T) {
	const changes, start = 20, 1 << 30
	db, source := changelogtest.NewStore(t), changelogtest.Lead(t, changelogtest.NewStore(t), 0, changelog.Era{})
	for i := range changes {
		ops := changelogtest.Diff(changelogtest.Records{}, changelogtest.Records{"a.b.c/d": changelogtest.Text(strings.Repeat("x", 1000))})
		source.Log(&app.Change{Kind: app.Commit, DID: fmt.Sprintf("did:web:%d.test", i), Since: 1, Rev: 2, Active: true, Ops: slices.Values(ops)})
	}
	filter := changelog.Filter{Detail: changelog.New}
	made, err := source.Read(changelog.Request{Filter: filter, From: changelog.Position{Log: 1}, MaxBytes: 1 << 20})
	require.NoError(t, err)
	require.Len(t, made.Items, changes)
	head, segments := uint64(start), map[uint64][]byte{}
	for _, item := range made.Items {
		var own store.Items
		own.Append(item.Data)
		head += uint64(len(own.Bytes))
		segments[head] = own.Bytes
	}
	s := changelogtest.Lead(t, db, 0, changelog.Era{Cluster: 1}, changelog.Format1Consumer{App: store.App{ID: 1, Name: "tap", Start: start}, Head: head})
	s.Update(func(u changelog.Update, _ *changelog.Consumers) {
		for end, segment := range segments {
			u.PutSegment(1, end, segment)
		}
	})

	// read returns the shifted slots of the items after the ack, and then that of the log which follows. It acks some items.
	read := func(acks int) (slots []uint64) {
		s.Update(func(u changelog.Update, cs *changelog.Consumers) { cs.Resume(u, "tap") })
		opened, err := s.Open(changelog.Opening{Name: "tap", Numbered: true})
		require.NoError(t, err)
		req := changelog.Request{Consumer: opened.Consumer, Connection: opened.Connection, Numbered: true, Filter: filter, From: opened.From, MaxBytes: 1}
		for req.From.Own != 0 {
			page, err := s.Read(req)
			require.NoError(t, err)
			for _, item := range page.Items {
				slots = append(slots, item.Slot+item.Shift)
			}
			if req.From = page.Next; len(slots) <= acks {
				s.Update(func(u changelog.Update, cs *changelog.Consumers) {
					cs.Ack(u, changelog.Acked{Name: "tap", Connection: opened.Connection, Position: page.Next})
				})
			}
		}
		return append(slots, req.From.Slot+opened.Consumer.SlotShift)
	}
	require.Equal(t, head, read(2)[changes], "an upgrade alone keeps the ids")

	era := changelog.Era{Cluster: 3, Rewound: 1, DatedShards: 64}
	s = changelogtest.Lead(t, db, 0, era)
	slots := read(5)
	require.Len(t, slots, changes-2+1)
	for i, slot := range slots {
		require.Equal(t, slots[0]+uint64(i)*(changelog.HeadSlots+1), slot)
	}
	s = changelogtest.Lead(t, db, 0, era)
	require.Equal(t, slots[5:], read(0), "a new leader gives other ids")
}
