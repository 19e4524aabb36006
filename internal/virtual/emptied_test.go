package virtual

import (
	"context"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASourceWithNoActiveAccountHasNoSayOverOneThatLeftIt(t *testing.T) {
	t.Parallel()
	out, err := play(t.Context(), os.Args[0], "TestEmptiedSourceChild", 0, t.TempDir())
	require.NoError(t, err, "%s", out)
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

func TestARelayWithNoActiveAccountKeepsItsSay(t *testing.T) {
	t.Parallel()
	out, err := play(t.Context(), os.Args[0], "TestEmptiedRelayChild", 0, t.TempDir())
	require.NoError(t, err, "%s", out)
}

func TestEmptiedRelayChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		m := newMirror(ctx, t)
		defer m.close()
		m.people, m.relays[0].listsAll = m.people[:2], true
		m.relays[0].says[m.people[0]], m.relays[0].says[m.people[1]] = "takendown", "takendown"
		m.escape(map[string]int{"listHosts": http.StatusNotFound})
		time.Sleep(10 * time.Minute)
		require.False(t, m.serves(m.people[0]), "it has escaped by once naming the relay")
	})
}

func TestARelayWhoseOnlyAccountOnceNamedItKeepsItsSay(t *testing.T) {
	t.Parallel()
	out, err := play(t.Context(), os.Args[0], "TestRelayOfOneChild", 0, t.TempDir())
	require.NoError(t, err, "%s", out)
}

func TestRelayOfOneChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		m := newMirror(ctx, t)
		defer m.close()
		m.people = m.people[:1]
		p, relay := m.people[0], m.relays[0]
		relay.fails["listHosts"] = http.StatusNotFound
		for _, p.host = range []*server{relay, p.host} {
			m.operate(p)
		}
		m.choose(p)
		m.load()
		time.Sleep(5 * time.Minute)
		m.with(func() { m.hold(relay, p, "takendown") })
		time.Sleep(time.Minute)
		require.False(t, m.serves(p), "it has escaped by once naming the relay")
	})
}
