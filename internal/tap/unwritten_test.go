package tap

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnEventIsNotLateBeforeItHasBeenWrittenToItsClient(t *testing.T) {
	q, c, frame := newQueue(1), &client{reports: true}, []byte("event")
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
