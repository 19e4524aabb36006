package engine

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
)

func TestABackupFillsOnlyTheReposThatHaveNotChangedSince(t *testing.T) {
	for _, since := range []string{"nothing", "blocked", "host blocked", "commit", "deactivated"} {
		t.Run(since, func(t *testing.T) {
			w, ctx := newWorld(t, sized(32, 12, 5), quiet, oneShard), t.Context()
			w.converge()
			var whole bytes.Buffer
			require.NoError(t, w.node.Backups().Write(ctx, &whole, nil))
			did := w.repos()[0].DID()
			require.NoError(t, w.node.Untrack(ctx, []string{w.repos()[1].DID()}))
			switch since {
			case "blocked":
				require.NoError(t, w.node.Hide(ctx, []string{did}))
			case "host blocked":
				require.NoError(t, w.node.HideHosts(ctx, []string{w.storedState(did).Host}, true))
				w.awaitState(0, func(s actor.State) bool { return !s.Active() && !s.TellStatus })
			case "commit":
				w.commitTo(w.repos()[0])
				w.converge(w.repos()[0])
			case "deactivated":
				w.cause("deactivate", 0)
				w.awaitState(0, func(s actor.State) bool { return !s.Active() && !s.TellStatus && !s.Check })
			}
			salvage := w.salvageWithoutStateOf(did)
			restored := Config{Dir: t.TempDir(), CacheBytes: w.cfg.CacheBytes, Logger: w.cfg.Logger}
			restored.Restore = bytes.NewReader(combined(t, salvage, salvage, whole.Bytes(), whole.Bytes()))
			require.NoError(t, Restore(ctx, restored))
			db := w.openStore(restored.Dir)
			state, err := store.View{Reader: db}.State(did)
			require.NoError(t, err)
			require.NoError(t, db.Close())
			require.Equal(t, since == "nothing", state.Loaded())
			require.Equal(t, since == "nothing", state.Served())
			require.False(t, (&actor.Repo{DID: did, State: state}).HasKey(actor.World{}), "the key may have been retired since")
			if since == "host blocked" {
				return
			}

			w.start(func(c *Config) { c.Dir = restored.Dir })
			if since == "deactivated" {
				w.awaitState(0, func(s actor.State) bool { return s.Status == actor.Deactivated })
				w.cause("activate", 0)
			}
			require.NoError(t, w.node.Unhide(ctx, []string{did}))
			require.NoError(t, w.node.Track(ctx, []string{w.repos()[1].DID()}))
			w.converge()
			w.eventually(w.countsAddUp)
		})
	}
}
