package virtual

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
)

func TestASourceWithNoActiveAccountHasNoSayOverOneThatLeftIt(t *testing.T) {
	testenv.ExpectFailure(t, func(t *testing.T) {
		out, err := play(t.Context(), os.Args[0], "TestEmptiedSourceChild", 0, t.TempDir())
		require.NoError(t, err, "%s", out)
	})
}

func TestEmptiedSourceChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		m := newMirror(ctx, t)
		defer m.close()
		m.people = m.people[:2]
		m.follow(m.hosts...)
		m.with(func() { m.move(m.people[0], "deactivated") })
		m.load()
		m.with(func() { m.hold(m.hosts[0], m.people[0], "takendown") })
		time.Sleep(10 * time.Minute)
		require.True(t, m.serves(m.people[0]), "its former host has hidden it")
	})
}
