package actor

import (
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

func TestAKeyReturnsOnlyIfTheLogShowsItOrThereIsNoLog(t *testing.T) {
	for name, c := range map[string]struct {
		log     func(Identity) *Log
		returns bool
	}{
		"log":    {nil, true},
		"none":   {func(Identity) *Log { return new(Log) }, true},
		"failed": {func(Identity) *Log { return nil }, false},
	} {
		t.Run(name, func(t *testing.T) {
			d := rotatedRig(t)
			if c.log != nil {
				d.logUpTo = c.log
			}
			d.deliver(d.change(d.rotateTo(d.log[0].signer))...)
			d.run(10 * time.Minute)
			require.Equal(t, c.returns, d.HasKey(d.w))
			require.Equal(t, c.returns, d.Key == d.log[0].id.Key)
		})
	}
}

func TestOnlyTheAnnouncementOfItsCreationDoesNotDelayADeletion(t *testing.T) {
	for _, afterCreation := range []time.Duration{time.Second, time.Minute} {
		d := newDirectoryRig(t, false)
		d.sweep(2)
		d.do(func() { d.AnnouncedOn(d.w, d.log[0].at.Add(afterCreation)) })
		d.deliver(d.setStatus(Deleted))
		d.answer(false)
		d.resolve(func(err error) { require.NoError(t, err) })(false) // As the leader does before any purge.
		d.run(10 * time.Second)
		require.Equal(t, afterCreation == time.Second, d.Gone())
	}
}
