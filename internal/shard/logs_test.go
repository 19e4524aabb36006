package shard

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/changelog"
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
		l := &Leader{log: &proposer{
			ctx: ctx, lead: fickleLead{commits: commits, end: end}, env: &Env{Pacer: NewPacer()},
			apps: &appSet{},
		}}
		require.ErrorIs(t, l.UpdateConsumers(t.Context(), func(changelog.Update, *changelog.Consumers) error { return nil }), want)
	}
}
