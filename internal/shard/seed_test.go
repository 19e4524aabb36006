package shard

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

type failingSeed struct {
	mute
	down atomic.Int64
}

func (s *failingSeed) SeedDownFor() time.Duration { return time.Duration(s.down.Load()) }

func TestReposLeaveASeedThatStaysDown(t *testing.T) {
	const repos, name = 100, "https://seed.test"
	seed := new(failingSeed)
	withNamedHost(t, repos, func(t *testing.T, l *Leader, _ func() *sync.Map) {
		rows := make([]hosts.Listed, repos)
		for i := range rows {
			rows[i] = hosts.Listed{DID: verifytest.DID(i), Active: true}
		}
		_, err := l.Listed(t.Context(), name, rows)
		require.NoError(t, err)
		waitingFor := func(host string) int {
			time.Sleep(10 * time.Second)
			dids, err := l.view.Wanted(store.Queue{Host: host, Class: actor.Backfill}, "", 2*repos)
			require.NoError(t, err)
			return len(dids)
		}
		seed.down.Store(int64(5 * time.Second))
		require.Equal(t, repos, waitingFor(store.SeedHost))
		seed.down.Store(int64(time.Minute))
		require.Equal(t, repos, waitingFor(namedHost))
	}, func(e *Env) { e.Seed, e.Hosts = name, seed })
}
