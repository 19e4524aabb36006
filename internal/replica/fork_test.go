package replica

import (
	"bytes"
	"context"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

// forkAt is a date in microseconds, as in a real recovery.
const forkAt = 1_800_000_000_123_456

func (m *machine) dump(t *testing.T) []byte {
	var out bytes.Buffer
	require.NoError(t, m.up().Dump(t.Context(), 0, &out, func(ctx context.Context, v *pebble.Snapshot) (Rows, error) {
		return rowsAfter(ctx, v, 0, nil), nil
	}))
	return out.Bytes()
}

// lastCopy returns the one machine that is left of three, and dumps from before and after its own state.
func lastCopy(t *testing.T) (m *machine, older, newer []byte) {
	net := newNetwork(t)
	all := net.add(3)
	found(t, 1, all...)
	m = all[2]
	net.set(0, "k", []byte("older"), all...)
	m.shows(0, "k", "older")
	older = m.dump(t)
	net.set(0, "k", []byte("own"), all...)
	m.shows(0, "k", "own")
	net.isolate(m)
	net.set(0, "k", []byte("newer"), all[:2]...)
	all[0].shows(0, "k", "newer")
	net.eventually("it does not lead", func() bool { return !m.status(0).Leading })
	return m, older, all[0].dump(t)
}

func TestACopyOutlastsADumpThatCannotReplaceIt(t *testing.T) {
	t.Parallel()
	m, older, newer := lastCopy(t)
	flipped := slices.Clone(newer)
	flipped[len(flipped)-frameHeaderBytes-1] ^= 1
	for want, dump := range map[error][]byte{ErrNewerCopy: older, ErrDumpDamaged: flipped, io.ErrUnexpectedEOF: newer[:len(newer)-1]} {
		require.ErrorIs(t, m.up().ForkFrom(t.Context(), 0, forkAt, bytes.NewReader(dump)), want)
	}
	require.NoError(t, m.up().Fork(t.Context(), 0, forkAt))
	m.shows(0, "k", "own")
}

func TestAForkThatHasDeletedTheCopyIsFinishedAfterAPowerCut(t *testing.T) {
	t.Parallel()
	m, _, newer := lastCopy(t)
	dump, err := ReadDump(bytes.NewReader(newer), 0)
	require.NoError(t, err)
	path := m.up().stagedPath(0, forkAt)
	require.NoError(t, m.up().stage(t.Context(), dump, path))
	require.NoError(t, m.up().Drop(0))
	crash(powerLoss, m)
	require.NoError(t, m.start().FinishForks(t.Context()))
	m.shows(0, "k", "newer")
	_, err = m.fs.Stat(path)
	require.Error(t, err)
}

func TestAGroupThatMeetsAForkOfItselfDoesNotCrash(t *testing.T) {
	t.Parallel()
	m, _, _ := lastCopy(t)
	net, rest := m.net, others(m.net.all(), m)
	require.NoError(t, m.up().Fork(t.Context(), 0, forkAt))
	net.set(0, "forked", nil, m)
	net.heal()
	net.eventually("the old group leads in a later term", func() bool {
		return slices.ContainsFunc(rest, func(old *machine) bool {
			return old.status(0).Leading && old.status(0).Term > forkAt && m.status(0).Leader == old.up().ID()
		})
	})
	m.up().wait(10)
	net.set(0, "k", []byte("later"), rest...)
	rest[0].shows(0, "k", "later")
}
