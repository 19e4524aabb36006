package shard

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store"
)

// fickleLead commits what is proposed, or else ends.
type fickleLead struct {
	Lead
	commits bool
	end     context.CancelFunc
}

func (f fickleLead) Propose(_ []byte, applied func()) {
	if f.commits {
		go applied()
	} else {
		f.end()
	}
}

// The caller of an ack that succeeds never sends it again.
func TestAnAckSucceedsOnlyIfItCommits(t *testing.T) {
	for commits, want := range map[bool]error{true: nil, false: ErrStopped} {
		ctx, end := context.WithCancel(t.Context())
		defer end()
		consumer := &appEntry{name: "c", consumer: true, head: 100, row: store.App{Acked: 1}}
		l := &Leader{log: &proposer{
			ctx: ctx, lead: fickleLead{commits: commits, end: end}, env: &Env{Pacer: NewPacer()},
			header: store.Header{Heads: map[uint32]uint64{}}, apps: &appSet{list: []*appEntry{consumer}},
		}}
		require.ErrorIs(t, l.Ack(t.Context(), "c", 100), want)
	}
}
