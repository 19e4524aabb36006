package engine

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/sim"
)

func TestARefusedCursorCostsASweepAndNoMore(t *testing.T) {
	for _, refusal := range []string{sim.RefuseWithError, sim.RefuseWithStatus, sim.RefuseByClosing} {
		t.Run(refusal, func(t *testing.T) {
			network := small(9, 10)
			network.Relay.Refuses = refusal
			network.Hosts = []sim.HostGroup{{Count: 4, NoStream: true}}
			w := newWorld(t, network, quiet)
			w.converge()
			w.commitTo(w.repos()...)
			w.converge()
			source := w.node.streams[0]
			w.awaitHeader(0, func(h store.Header) bool { return h.Cursors[source.Origin] > 1 })

			require.NoError(t, w.net.Inject(sim.Fault{Kind: "relay-expire"}))
			if refusal == sim.RefuseWithError { // Once is enough, as the sweep waits a while for a quiet stream.
				w.commitTo(w.repos()...)
			}
			w.eventually(func() error {
				if st := source.Status(); st.Losses == 0 || !st.Connected {
					return errors.New("the stream is not live again: " + st.Error)
				}
				return nil
			})
			w.converge()
			before := w.node.env.Stats.Commits.Load()
			w.commitTo(w.repos()...)
			w.converge()
			require.Greater(t, w.node.env.Stats.Commits.Load(), before, "commits come by the stream")
			w.audit()
		})
	}
}
