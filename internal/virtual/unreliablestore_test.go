package virtual

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/backup/archive"
	"github.com/larkfeed/atmirror/internal/bucket/membucket"
	"github.com/larkfeed/atmirror/internal/engine"
)

func TestUnreliableStoreSeeds(t *testing.T) { playSeeds(t, "TestUnreliableStoreChild", 4) }

// TestUnreliableStoreChild runs backups, salvages and orders at once, beside a schedule that sweeps.
// Each backup that was confirmed must be whole until it expires, and restore the revisions of its time.
func TestUnreliableStoreChild(t *testing.T) {
	withBucket(t, func(a *archived) {
		const keep, latest = 3 * time.Minute, 20 * time.Second
		d, store := dice{rand.New(rand.NewPCG(*from, 46))}, membucket.NewUnreliable(a.bucket, *from, 0.06, latest)
		a.bucket.ListLag = time.Duration(d.IntN(3000)) * time.Millisecond
		a.cfg.Shards, a.cfg.Backups = 2, backup.Schedule{To: folder, Every: 20 * time.Second, Keep: keep, Open: store.Open}
		a.found("")

		type confirmed struct {
			backup.Saved
			revs map[string]atp.Rev
		}
		var kept []confirmed
		var hidden []string
		requireKept := func() {
			kept = slices.DeleteFunc(kept, func(c confirmed) bool { return time.Since(c.Began) > keep-time.Second })
			for _, c := range kept {
				require.NoError(a.t, a.verify(c.Address), "%+v", c.Saved)
			}
		}
		for round := range 12 {
			revs, results := a.commit(0, time.Minute), make([]confirmed, 4)
			var commands sync.WaitGroup
			for i := range results {
				n, wait, isSalvage := oneOf(d, a.nodes...), time.Duration(d.IntN(3))*time.Second, d.IntN(2) == 0
				commands.Go(func() {
					time.Sleep(time.Second + wait)
					if saved, err := a.saveOrSalvage(n, store, isSalvage); err == nil {
						results[i] = confirmed{saved, revs}
					}
				})
			}
			if did := fmt.Sprintf("did:web:%d.invalid", round); a.nodes[0].Hide(a.ctx, []string{did}) == nil {
				hidden = append(hidden, did)
			}
			commands.Wait()
			kept = append(kept, results...)
			time.Sleep(time.Duration(d.IntN(30)) * time.Second)
			requireKept()
		}
		a.killAll()
		met := store.Mend()
		require.Positive(a.t, met[membucket.Late]+met[membucket.Repeated]+met[membucket.ReplyLost])
		requireKept()
		require.NotEmpty(a.t, kept)
		require.NoError(a.t, a.verify(folder))
		chosen := oneOf(d, kept...)
		require.Subset(a.t, a.found(chosen.Address), chosen.revs)
		require.Subset(a.t, a.exclusions().Blocked, hidden)
	})
}

func (a *archived) saveOrSalvage(n *engine.Node, store *membucket.Unreliable, isSalvage bool) (backup.Saved, error) {
	if !isSalvage {
		return n.Backups().Save(a.ctx, folder, false)
	}
	var salvage bytes.Buffer
	assert.NoError(a.t, n.Backups().Salvage(a.ctx, &salvage))
	saved, _, _, err := backup.StoreSalvage(a.ctx, &archive.Archive{Bucket: store, Address: folder}, &salvage)
	return saved, err
}
