package actor

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// rotatedRig has no export, and has followed one rotation.
func rotatedRig(t *testing.T) *directoryRig {
	d := newDirectoryRig(t, false)
	d.sweep(10)
	d.deliver(d.change(d.rotate)...)
	d.run(time.Minute)
	d.inStep()
	d.changes = nil
	return d
}

func TestAReplicaThatStaysBehindNeverRevivesARetiredKey(t *testing.T) {
	d := rotatedRig(t)
	d.document = &d.log[0].id
	for range 20 {
		d.do(func() { d.Announced(d.w) })
		d.deliver(d.forgery(0))
		d.run(time.Minute)
		require.Equal(t, d.log[1].id.Key, d.Key)
	}
	d.told()
	d.deliver(d.frames(1)...)
	d.run(time.Minute)
	d.told("commit 2") // The newer key still signs.
}

func TestAKeyReturnsIfTheLogShowsItOrTheHostSignsWithIt(t *testing.T) {
	for name, log := range map[string]func(Identity) ([]Operation, bool){
		"log":    nil,
		"none":   noLog,
		"failed": failingLog,
	} {
		for _, real := range []bool{true, false} {
			t.Run(fmt.Sprint(name, real), func(t *testing.T) {
				d := rotatedRig(t)
				if log != nil {
					d.logUpTo = log
				}
				d.run(time.Hour)
				if real {
					d.deliver(d.change(d.rotateTo(d.log[0].signer))...)
				} else {
					d.document = &d.log[0].id
					d.deliver(d.truth.repo.IdentityFrame(1, ""), d.forgery(0))
				}
				d.run(10 * time.Minute)
				require.Equal(t, d.truth.id, d.held())
				require.True(t, d.HasKey(d.w))
				d.inStep()
			})
		}
	}
}

func TestAKeyThatIsTakenBackAtOnceReturnsOnlyIfTheLogShowsItOrTheHostSignsWithIt(t *testing.T) {
	for _, logFails := range []bool{false, true} {
		for _, signs := range []bool{false, true} {
			d := rotatedRig(t)
			if logFails {
				d.logUpTo = failingLog
			}
			if signs {
				d.deliver(d.change(d.rotateTo(d.log[0].signer))...)
			} else {
				d.deliver(d.change(func(a *account) { a.id = d.log[0].id })[0])
			}
			d.run(10 * time.Minute)
			require.Equal(t, signs || !logFails, d.Key == d.log[0].id.Key && d.HasKey(d.w), "log fails: %v, signs: %v", logFails, signs)
		}
	}
}

func TestOnlyTheAnnouncementOfItsCreationDoesNotDelayADeletion(t *testing.T) {
	for _, afterCreation := range []time.Duration{time.Second, time.Minute} {
		d := newDirectoryRig(t, true)
		d.catchUp()
		d.sweep(2)
		d.do(func() { d.AnnouncedOn(d.w, d.log[0].at.Add(afterCreation)) })
		d.deliver(d.setStatus(Deleted))
		d.answer(false)
		d.resolve(func(err error) { require.NoError(t, err) })(false) // As the leader does before any purge.
		d.run(10 * time.Second)
		require.Equal(t, afterCreation == time.Second, d.Gone())
	}
}
