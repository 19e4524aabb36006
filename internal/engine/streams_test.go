package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/firehose"
)

// awaitReader waits until the relay has one connection, and returns the node that has it.
func (w *world) awaitReader(nodes []*world) (reader *world) {
	w.eventually(func() error {
		routed := 0
		for _, n := range nodes {
			if st := n.node.Stats().Streams[0]; st.Routed && st.Connected {
				routed++
			} else if n.node.streamRole() == firehose.Reader {
				reader = n
			}
		}
		if consumers := w.net.Stats().Consumers; routed != len(nodes)-1 || consumers != 1 || reader == nil {
			return fmt.Errorf("%d nodes are routed, and the relay has %d connections", routed, consumers)
		}
		return nil
	})
	return reader
}

func TestALargeClusterOutlivesItsReader(t *testing.T) {
	network := small(61, 40)
	network.Traffic = traffic(100, 3*time.Second)
	w := newWorld(t, network, quiet)
	nodes := w.grow(routeFrom)
	w.converge()

	played := make(chan error, 1)
	go func() { played <- w.net.Play(t.Context()) }()
	reader := w.awaitReader(nodes)
	require.NoError(t, reader.node.Cluster().Abort())
	require.NoError(t, <-played)

	var rest []*world
	for _, n := range nodes {
		if n != reader {
			rest = append(rest, n)
		}
	}
	require.NoError(t, reader.node.Close())
	rest[0].converge()
	rest[0].audit()
	require.NotSame(t, reader, w.awaitReader(rest))
	for _, n := range rest {
		require.Zero(t, n.node.Stats().Repairs, "every commit came on the stream")
	}
}
