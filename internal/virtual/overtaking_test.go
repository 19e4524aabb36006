package virtual

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

func TestAFetchOfAHealthyRepoPassesOverNoCommit(t *testing.T) {
	playStories(t, "TestOvertakingChild", overtakingStories())
}

func TestOvertakingChild(t *testing.T) { playStory(t, overtakingStories()) }

// overtakingStories fetch a repo that keeps committing, so that its export is ahead of the relay.
func overtakingStories() (all []story) {
	for _, cause := range []struct {
		name    string
		records int64
		fetch   func(*mirror) error
	}{
		{"a resync", 1, func(m *mirror) error { return m.node.Resync(m.ctx, m.people[0].DID) }},
		{"more collections", 2, func(m *mirror) error { return m.node.SetCollections(m.ctx, []string{"*"}) }},
	} {
		for _, delay := range []time.Duration{time.Second, 10 * time.Second, 40 * time.Second} {
			all = append(all, story{fmt.Sprint(cause.name, ", with the relay late by ", delay), func(m *mirror) { m.overtake(delay, cause.records, cause.fetch) }})
		}
	}
	return append(all, story{"a late relay has been quiet, which is an open bug", func(m *mirror) {
		p, told := m.people[0], m.witnessLateRelay(40*time.Second)
		m.with(func() {
			p.SetRev(atp.RevAt(time.Now(), 0))
			m.commit(p)
		})
		require.NoError(m.t, m.node.Resync(m.ctx, p.DID))
		m.converge()
		testenv.ExpectFailure(m.t, func(t assert.TestingT) { assert.True(t, told(p.Head().Rev)) })
	}})
}

// witnessLateRelay loads the mirror from one, and notes the commits of the first account that an app is given.
func (m *mirror) witnessLateRelay(delay time.Duration) (told func(atp.Rev) bool) {
	p := m.people[0]
	var revs sync.Map
	m.cfg.Apps = []app.Config{{Name: "witness", Version: 1, App: app.Func(func(_ context.Context, c *app.Change, _ *app.Batch) error {
		if c.DID == p.DID && c.Kind == app.Commit {
			revs.Store(c.Rev, true)
		}
		return nil
	})}}
	for _, host := range m.hosts {
		host.fails["subscribeRepos"] = http.StatusNotFound
	}
	m.follow(m.lateRelay(func() time.Duration { return delay }))
	m.load()
	return func(rev atp.Rev) bool { _, ok := revs.Load(rev); return ok }
}

func (m *mirror) overtake(delay time.Duration, records int64, fetch func(*mirror) error) {
	p, told := m.people[0], m.witnessLateRelay(delay)
	require.NoError(m.t, m.node.SetCollections(m.ctx, []string{"app.test.note"}))
	commit := func(collection string, people ...*person) {
		for _, each := range people {
			each.SetRev(atp.RevAt(time.Now(), 0))
			m.publish(each, each.Commit(verifytest.Put(collection+"/a", map[string]any{"at": time.Now().String()})).Frame)
		}
	}
	others := m.people[1:3] // Only their commits show how late the relay is.
	m.meanwhile(time.Second, func() { commit("app.test.note", others...) })
	time.Sleep(time.Minute)

	var made []atp.Rev
	var exports int
	for i := range 200 {
		if i == 90 {
			m.with(func() { exports = p.host.asked["getRepo"] })
			require.NoError(m.t, fetch(m))
		}
		m.with(func() {
			commit(pick(i == 0, "app.test.other", "app.test.note"), p)
			made = append(made, p.Head().Rev)
		})
		time.Sleep(500 * time.Millisecond)
	}
	info := m.info(p)
	m.with(func() {
		require.Greater(m.t, p.host.asked["getRepo"], exports)
		require.True(m.t, !info.Resyncing && info.Records == records, "a busy repo must have its fetch too: %+v", info)
		others = nil
	})
	m.converge()
	for i, rev := range made {
		require.True(m.t, told(rev), "commit %d was skipped", i)
	}
}
