package tap

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
)

func TestAHandleFollowsWithoutHoldingAnythingUp(t *testing.T) {
	r := newRig(t, 1)
	told := func() (said []string) {
		for _, e := range r.drain() {
			if e.Identity != nil {
				said = append(said, e.Identity.Handle+" "+e.Identity.Status)
			} else {
				said = append(said, e.Record.Action)
			}
		}
		return said
	}
	op := put(t, atp.Create, "a.b.c/d", map[string]any{})
	r.append(0, app.Change{Kind: app.Commit, DID: alice, Rev: 1, Handle: "a.example.com"}, op)
	r.append(0, app.Change{Kind: app.Commit, DID: alice, Since: 1, Rev: 2}, op)
	require.Equal(t, []string{"handle.invalid active", "create", "create"}, told())
	acked, _ := r.queue.sweep(r.now)
	require.EqualValues(t, 1, acked[0], "a restart must check the handle again")
	r.queue.decide(r.claims[0], true)
	require.Equal(t, []string{"a.example.com active"}, told())

	// A change of handle is told once, when it has been checked.
	r.append(0, app.Change{Kind: app.Identity, DID: alice, Since: 2, Rev: 2, Handle: "b.example.com"})
	require.Empty(t, told())
	r.queue.decide(r.claims[1], false)
	require.Equal(t, []string{"handle.invalid active"}, told())

	// A slow check must not show an account that has been hidden meanwhile.
	r.append(0, app.Change{Kind: app.Identity, DID: alice, Since: 2, Rev: 2, Handle: "c.example.com"})
	r.append(0, app.Change{Kind: app.Status, DID: alice, Since: 2, Rev: 2, Handle: "c.example.com", Status: "takendown"})
	require.Equal(t, []string{"handle.invalid takendown"}, told())
	r.queue.decide(r.claims[2], true)
	require.Empty(t, told())
	acked, _ = r.queue.sweep(r.now)
	require.Equal(t, r.ends[0], acked[0])
}
