package replica

import (
	"bytes"
	"context"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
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

// forkAndOldGroup returns them while they are still cut off from each other.
func forkAndOldGroup(t *testing.T) (m *machine, rest []*machine) {
	m, _, _ = lastCopy(t)
	require.NoError(t, m.up().Fork(t.Context(), 0, forkAt))
	m.net.set(0, "forked", nil, m)
	return m, others(m.net.all(), m)
}

// follow has the fork answer the old group's leader. It may not campaign meanwhile, or both could win one term.
func follow(m *machine, rest []*machine) {
	m.up().SetCanLead(false)
	m.net.heal()
	m.net.eventually("the old group leads in a later term", func() bool {
		return slices.ContainsFunc(rest, func(old *machine) bool {
			return old.status(0).Leading && old.status(0).Term > forkAt && m.status(0).Leader == old.up().ID()
		})
	})
	m.up().wait(10)
}

func TestAGroupThatMeetsAForkOfItselfDoesNotCrash(t *testing.T) {
	t.Parallel()
	m, rest := forkAndOldGroup(t)
	follow(m, rest)
	m.net.set(0, "k", []byte("later"), rest...)
	rest[0].shows(0, "k", "later")
}

func (m *machine) campaignIn(term uint64) {
	g, err := m.up().find(0)
	require.NoError(m.net.t, err)
	g.call(func() {
		g.step(local(pb.MsgHeartbeatResp, term-1))
		g.step(local(pb.MsgTimeoutNow, 0))
	})
	m.net.eventually("it has come to that term", func() bool { return m.status(0).Term >= term })
}

func TestAGroupAndItsForkThatLeadInOneTermDoNotMix(t *testing.T) {
	t.Parallel()
	m, rest := forkAndOldGroup(t)
	net := m.net
	follow(m, rest)
	net.isolate(m)
	m.up().SetCanLead(true)
	net.eventually("both lead in one term", func() bool {
		net.leader(0, m)
		old, _ := net.leader(0, rest...)
		forked, unforked := m.status(0).Term, old.status(0).Term
		if forked != unforked {
			m.campaignIn(max(forked, unforked) + 2)
			old.campaignIn(max(forked, unforked) + 2)
		}
		return forked == unforked
	})
	net.heal()
	m.up().wait(3 * idleTicks)
	net.set(0, "k", []byte("later"), rest...)
	rest[0].shows(0, "k", "later")
	m.shows(0, "k", "own")
}
