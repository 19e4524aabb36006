package sweep

import (
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"
)

// disk keeps what a rig's owners save.
type disk struct {
	row   []byte
	parts map[int][]byte
}

// run saves as an owner does, for some time.
func (d *disk) run(t *testing.T, r *rig, length time.Duration) {
	for range length / tick {
		time.Sleep(tick)
		if saved, ok := r.host.Unsaved(time.Now()); ok {
			var err error
			d.row, err = cbor.Marshal(saved)
			require.NoError(t, err)
			maps.Copy(d.parts, saved.Parts)
			maps.DeleteFunc(d.parts, func(_ int, part []byte) bool { return part == nil })
		}
	}
}

// failOver loses what is unsaved, and two seconds.
func (d *disk) failOver(t *testing.T, r *rig) {
	r.stop()
	time.Sleep(2 * time.Second)
	saved := Saved{Parts: d.parts}
	require.NoError(t, cbor.Unmarshal(d.row, &saved))
	r.own(saved)
}

// absences is a rig that notes which repos each whole listing has left out.
type absences struct {
	*rig
	all   []string
	found *[]string
}

func (m absences) Ended(ctx context.Context, host string, ends map[int]End) error {
	m.with(func() {
		for _, did := range m.all {
			if ends[0].Last != 0 && !ends[0].Shown.Contains(idOf(did)) {
				*m.found = append(*m.found, did)
			}
		}
	})
	return m.rig.Ended(ctx, host, ends)
}

func TestP3AVanishedAccountIsFoundThoughNoOwnerLastsForAListing(t *testing.T) {
	for name, cause := range map[string]func(*rig){
		"the host goes quiet": func(r *rig) { r.with(func() { r.busy = false }) },
		"a gap in the stream": func(r *rig) { r.host.Force(false) },
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, 5600, 1, 10, func(t *testing.T, r *rig) {
				var found []string
				d := &disk{parts: map[int][]byte{}}
				r.with(func() { r.busy, r.mirror = true, absences{r, slices.Clone(r.dids), &found} })
				r.until(t, 5*time.Hour, func() bool { return r.passes == 1 })
				d.run(t, r, 5*time.Minute)
				vanished := r.dids[0] // The listing under way has shown it.
				r.with(func() { r.dids = r.dids[1:] })
				cause(r)
				began := time.Now()
				for range 5 {
					d.run(t, r, 100*time.Second)
					d.failOver(t, r)
				}
				d.run(t, r, 590*time.Second-time.Since(began))
				r.with(func() { require.Equal(t, []string{vanished}, found) })
				require.Less(t, len(d.parts), 20, "a listing's record goes with it")
			})
		})
	}
}

func TestARecordWithAPartOfAnotherListingAccusesNobody(t *testing.T) {
	withRig(t, 200, 1, 10, func(t *testing.T, r *rig) {
		d := &disk{parts: map[int][]byte{}}
		d.run(t, r, time.Minute)
		d.parts[3], _ = cbor.Marshal(part{Record: 2})
		d.failOver(t, r)
		d.run(t, r, 3*time.Minute)
		r.with(func() {
			require.NotZero(t, r.passes)
			require.Zero(t, r.missed)
		})
	})
}
