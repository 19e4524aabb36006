package feed

import (
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/changelog/changelogtest"
	"github.com/larkfeed/atmirror/internal/testenv"
)

// stalled is a reader of one shard that has had a page read ahead, with a commit of each of two repos.
type stalled struct {
	t          *testing.T
	node       *memNode
	service    *Service
	reader     *Reader[[]changelog.Item]
	tail       *watchedTail
	gone, kept string
}

// stall calls before while nothing has been read yet. Without a name the reader is Jetstream's.
func stall(t *testing.T, name string, before func(*stalled)) *stalled {
	s, sub := subscribeToTwo(t, name)
	before(s)
	s.awaitTail()
	s.reader = readAhead(sub)
	s.await(func() bool { return len(s.tail.held) == 1 })
	return s
}

func subscribeToTwo(t *testing.T, name string) (*stalled, *Subscription) {
	s := &stalled{t: t, node: newMemNode(t, 1), gone: didOf(0), kept: didOf(1)}
	s.service = NewService(s.node)
	dids := s.node.load(2, 1)
	o := Options{Name: name, Since: time.Now(), FromNow: true, Replace: true, Spec: Spec{Detail: changelog.Full}}
	sub, err := s.service.Open(t.Context(), o)
	require.NoError(t, err)
	t.Cleanup(sub.Close)
	s.tail = &sub.shared.tails[0]
	s.node.commitAll(dids)
	return s, sub
}

func (s *stalled) await(locked func() bool) {
	require.Eventually(s.t, func() bool {
		s.tail.mu.Lock()
		defer s.tail.mu.Unlock()
		return locked()
	}, testenv.Patience, time.Millisecond)
}

func (s *stalled) awaitTail() {
	header, err := s.node.shards[0].View.Header()
	require.NoError(s.t, err)
	s.await(func() bool { return s.tail.head() >= header.Changes.Head })
}

func (s *stalled) setStatus(status string) {
	s.node.shards[0].Edit(s.gone, func(_ changelog.Update, state *actor.State) { state.Status = status })
	s.node.shards[0].Change(app.Status, s.gone, nil)
}

func (s *stalled) erase() {
	s.setStatus(actor.Erased)
	s.node.shards[0].Change(app.Purge, s.gone, nil)
}

// finishErasure takes the account out of the log.
func (s *stalled) finishErasure() {
	shard := s.node.shards[0]
	shard.Update(func(u changelog.Update, _ *changelog.Consumers) {
		due, err := shard.View.Erasures(math.MaxUint64, 1)
		require.NoError(s.t, err)
		require.NoError(s.t, changelog.Erase(shard.View, u.Writes, due[0]))
		u.Header.Erasures++
	})
}

// records counts those of each repo that come up to a last commit.
func (s *stalled) records() map[string]int {
	s.node.commitAll([]string{s.kept})
	counts, last, timeout := map[string]int{}, s.node.shards[0].State(s.kept).Rev, time.After(testenv.Patience)
	for {
		chunk, ok, err := s.reader.Next(timeout)
		require.NoError(s.t, err)
		require.True(s.t, ok)
		for _, item := range chunk.Value {
			part, err := changelog.DecodePart(item.Data)
			require.NoError(s.t, err)
			if part.DID == s.kept && part.Rev == last {
				return counts
			}
			require.NoError(s.t, part.EachOp(func(op *atp.Op) {
				if len(op.Record)+len(op.Old) > 0 && op.Action != atp.Delete {
					counts[part.DID]++
				}
			}))
		}
	}
}

func TestAPageThatWasReadAheadLosesAnAccountThatIsHidden(t *testing.T) {
	t.Parallel()
	s := stall(t, "", func(*stalled) {})
	s.setStatus(actor.Blocked)
	s.awaitTail()
	require.Equal(t, map[string]int{s.kept: 1}, s.records())
}

func TestAReaderThatHasYetToAskLosesAnAccountThatIsHidden(t *testing.T) {
	t.Parallel()
	s, sub := subscribeToTwo(t, "")
	s.awaitTail()
	s.reader = Read(sub, passOn)
	s.setStatus(actor.Blocked)
	s.awaitTail()
	require.Equal(t, map[string]int{s.kept: 1}, s.records())
}

// The page is read in the half minute that consumers get, so no later entry names the account.
func TestAPageThatWasReadAheadLosesAnAccountBeforeItsErasureIsDone(t *testing.T) {
	t.Parallel()
	s := stall(t, "c", (*stalled).erase)
	require.NotEmpty(t, s.service.HoldsErased(0, 1))
	s.finishErasure()
	require.Eventually(t, func() bool { return s.service.HoldsErased(0, 1) == "" }, testenv.Patience, time.Millisecond)
	require.Equal(t, map[string]int{s.kept: 1}, s.records())
}

func TestOthersErasuresTakeNothingFromALargeChange(t *testing.T) {
	t.Parallel()
	node := newMemNode(t, 1)
	did, service := node.load(1, 5000)[0], NewService(node)
	sub, err := service.Open(t.Context(), Options{Name: "c", Spec: Spec{Detail: changelog.Full}})
	require.NoError(t, err)
	defer sub.Close()
	s := &stalled{t: t, node: node, tail: &sub.shared.tails[0]}
	reader, timeout, ops := Read(sub, passOn), time.After(testenv.Patience), 0
	for count, more := uint32(1), true; more; count++ {
		chunk, ok, err := reader.Next(timeout)
		require.NoError(t, err)
		require.True(t, ok)
		for _, item := range chunk.Value {
			part, err := changelog.DecodePart(item.Data)
			require.NoError(t, err)
			require.NoError(t, part.EachOp(func(*atp.Op) { ops++ }))
		}
		if more = chunk.More; more {
			s.await(func() bool { return len(s.tail.held) == 1 })
			node.shards[0].Update(func(u changelog.Update, _ *changelog.Consumers) { u.Header.Erasures = count })
			s.await(func() bool { return s.tail.erasures == count })
		}
	}
	require.Len(t, node.of(did).Records(did), ops)
}

func TestAnErasureTakesAllThePagesOfALargeChangeThatWereReadAhead(t *testing.T) {
	testenv.Bubble(t, eraseAChangeThatWasReadAhead) // The erasure holds the only shard for so long that, by a real clock, it may seem gone.
}

func eraseAChangeThatWasReadAhead(t *testing.T) {
	node := newMemNode(t, 1)
	s := &stalled{t: t, node: node, gone: node.load(1, 30_000)[0], service: NewService(node)}
	sub, err := s.service.Open(t.Context(), Options{Name: "c", Spec: Spec{Detail: changelog.Full}})
	require.NoError(t, err)
	defer sub.Close()
	var rendered atomic.Int32
	s.tail, s.reader = &sub.shared.tails[0], Read(sub, func(shard int, items []changelog.Item) ([]changelog.Item, error) {
		rendered.Add(1)
		return passOn(shard, items)
	})
	chunk, _, err := s.reader.Next(time.After(testenv.Patience))
	require.NoError(t, err)
	require.True(t, chunk.More)
	s.await(func() bool { return len(s.tail.held) == 1 && rendered.Load() == 1+partsAhead })

	s.erase()
	s.finishErasure()
	require.Eventually(t, func() bool { return s.service.HoldsErased(0, 1) == "" }, testenv.Patience, time.Millisecond)
	_, _, err = s.reader.Next(time.After(testenv.Patience))
	require.ErrorIs(t, err, changelog.ErrInterrupted)
}

// LargeRepos is for the test of the export, whose package imports this one. erase takes a repo out of the log, and waits for the feed as an erasure does.
func LargeRepos(t *testing.T, shards, repos int) (_ *Service, records map[string]int, erase func(did string)) {
	node, records := newMemNode(t, shards), map[string]int{}
	for _, did := range node.load(repos, 5000) {
		records[did] = len(node.of(did).Records(did))
	}
	service := NewService(node)
	return service, records, func(did string) {
		s := &stalled{t: t, node: &memNode{shards: []*changelogtest.Shard{node.of(did)}}, gone: did}
		s.erase()
		s.finishErasure()
		shard := slices.Index(node.shards, node.of(did))
		require.Eventually(t, func() bool { return service.HoldsErased(shard, 1) == "" }, testenv.Patience, time.Millisecond)
	}
}
