package tap

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/sim"
)

func TestAnEventIsNotLateBeforeItHasBeenWrittenToItsClient(t *testing.T) {
	q, c, frame := newQueue(1, oldLedger()), &client{reports: true}, []byte("event")
	q.add(0, page{runs: []*run{{did: "did:web:a.test", events: [][]byte{frame}, left: 1, size: len(frame)}}})
	require.Equal(t, frame, q.take(c, nil, time.Now().Add(-time.Hour)))
	_, late := q.sweep(time.Now().Add(-time.Minute))
	require.Empty(t, late)
	c.written.Store(uint64(len(frame)))
	_, late = q.sweep(time.Now().Add(-time.Minute))
	require.Empty(t, late, "its time has only now begun")
	_, late = q.sweep(time.Now().Add(time.Minute))
	require.NotEmpty(t, late)
}

// The stream to another node takes megabytes, and a live event cannot overtake what is in it.
func TestAHubSendsLittleMoreThanHasBeenWrittenToTheClient(t *testing.T) {
	s := startWith(t, sim.ReposConfig{Count: 1, BigRecords: 5000})
	var stream bytes.Buffer
	for stream.Len() == 0 {
		require.NoError(t, s.serveEvents(t.Context(), 0, 1, &stream)) // It ends with its lease.
	}
	require.Less(t, stream.Len(), 6*batchBytes)
}
