package changelog_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/changelog"
)

// peek returns the changes that follow the keeper's position, and leaves it there.
func (k *keeper) peek() (parts []changelog.Part) {
	for req, atEnd := k.req, false; !atEnd; {
		page, err := k.shard.Read(req)
		require.NoError(k.t, err)
		for _, item := range page.Items {
			part, err := changelog.DecodePart(item.Data)
			if require.NoError(k.t, err); !item.More {
				parts = append(parts, part)
			}
		}
		req.From, req.Path, atEnd = page.Next, page.Path, page.AtEnd
	}
	return parts
}

func TestReplacementsGiveTheSameReasonsAtEveryReading(t *testing.T) {
	eachSeed(t, func(m *mirror) {
		m.faults, m.sound, m.dids = true, true, m.dids[:4]
		k := newKeeper(m.t, m.Shard)
		for range 150 {
			m.act()
		}
		if m.chance(2) {
			m.trim(changelog.Retention{})
		}
		header, err := m.View.Header()
		require.NoError(m.t, err)
		k.req.Replace, k.req.From.Stale, k.req.From.Log = true, 1, header.Changes.Head
		k.grant(changelog.AllLoads)
		before := []string{}
		for range 12 {
			now := []string{}
			for _, p := range k.peek() {
				now = append(now, fmt.Sprintln(p.KindName(), p.DID, p.Since, p.Rev, p.Status))
			}
			require.Equal(m.t, before, now[:min(len(before), len(now))])
			before = now
			for range 5 {
				m.act()
			}
		}
	})
}

// No backup has the entries that an erasure keeps for a consumer.
func TestAResumedConsumerHearsOfAnErasureThatWaitedForItInTheBackup(t *testing.T) {
	for _, activeOnly := range []bool{false, true} {
		for _, hiddenFirst := range []bool{false, true} {
			m, did := mirrorOfOne(t)
			m.commit(did)
			k := newKeeper(t, m.Shard)
			k.req.Filter.ActiveOnly = activeOnly
			k.readToEnd()
			k.ack()
			if m.commit(did); hiddenFirst {
				m.say(did, actor.Deactivated)
			}
			m.purge(did, actor.Erased)
			for left := false; !left; {
				left, _ = m.stepErasure(did)
			}
			m.restore(m.backup())
			m.Update(func(u changelog.Update, _ *changelog.Consumers) {
				_, err := u.DropAside(m.View, did)
				require.NoError(t, err)
			})
			k.resume(m.Shard)
			k.req.Filter.ActiveOnly = activeOnly
			require.True(t, slices.ContainsFunc(k.peek(), func(p changelog.Part) bool { return p.Kind == app.Purge && p.Status == actor.Erased }))
			k.readToEnd()
			require.NoError(t, k.err)
		}
	}
}

func TestAnErasureNamesNoRevisionToAConsumerFromWhichTheRepoWasWithheld(t *testing.T) {
	m, did := mirrorOfOne(t)
	m.commit(did)
	k := newKeeper(t, m.Shard)
	m.say(did, actor.Deactivated)
	k.readToEnd()
	m.purge(did, actor.Erased)
	eraseAll(t, m.Shard)
	parts := k.peek()
	require.Len(t, parts, 1)
	require.Zero(t, parts[0].Since)
}

func TestTwoErasuresOfAnAccountThatWasNeverShownStopNoConsumer(t *testing.T) {
	m, did := mirrorOfOne(t)
	m.commit(did)
	m.say(did, actor.Deactivated)
	k := newKeeper(t, m.Shard)
	k.grant(1)
	m.purge(did, actor.Erased)
	m.setUnloaded(did, "")
	m.commit(did)
	m.purge(did, actor.Erased)
	eraseAll(t, m.Shard)
	k.connect(changelog.Position{})
	k.readToEnd()
	require.NoError(t, k.err)
}
