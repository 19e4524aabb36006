package retention

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/shard/visit"
	"github.com/larkfeed/atmirror/internal/store"
)

// fickleLead commits what is proposed, or else ends.
type fickleLead struct {
	entry.Lead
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
	for commits, want := range map[bool]error{true: nil, false: entry.ErrStopped} {
		ctx, end := context.WithCancel(t.Context())
		defer end()
		k := &Keeper{Config: Config{Shard: &visit.Shard{Log: entry.NewLog(ctx, entry.Config{Lead: fickleLead{commits: commits, end: end}, Spacing: new(entry.Spacing)}, store.Header{})}}}
		require.ErrorIs(t, k.UpdateConsumers(t.Context(), func(changelog.Update, *changelog.Consumers) error { return nil }), want)
	}
}
