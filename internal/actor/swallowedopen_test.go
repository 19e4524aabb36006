package actor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/verify"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

// See journal/bugs/jetstream-misses-deletes-before-the-load.md.
func TestADeleteThatALoadCoversWaitsForTheKey(t *testing.T) {
	g := newRig(t)
	g.truth.repo.Commit(verifytest.Put("app.test.note/gone", map[string]any{"n": 1}))
	frame := g.truth.repo.Commit(verifytest.Delete("app.test.note/gone")).Frame(1)
	g.frames(1)
	g.sweep(1)
	g.InLog.Ahead = g.Rev
	ev, err := verify.ParseEvent(frame)
	require.NoError(t, err)
	require.Len(t, g.SwallowedDeletes(g.w, ev), 1)

	g.distrust(g.w)
	require.Empty(t, g.SwallowedDeletes(g.w, ev))
	require.Equal(t, Wait, g.offer(ev, nil))
}
