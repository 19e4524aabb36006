package changelog_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/changelog/changelogtest"
)

// The reader uses all that it is permitted, and acks some of it.
func TestNoSlotIsGivenOutTwiceInAnyOrderOfRestoresAndShifts(t *testing.T) {
	for seed := range uint64(8) {
		synctest.Test(t, func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 0))
			m := &mirror{t: t, db: changelogtest.NewStore(t), era: changelog.Era{Cluster: 1, Rewound: 1, DatedShards: 1 + r.IntN(64)}}
			m.Shard = changelogtest.Lead(t, m.db, 0, m.era)
			backups := []backup{m.backup()}
			var used uint64
			for range 40 {
				m.Update(func(u changelog.Update, cs *changelog.Consumers) { cs.Resume(u, "tap") })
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
					m.doubtAcks(m.tick())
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
