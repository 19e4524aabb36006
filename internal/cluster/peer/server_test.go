package peer

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTwoCallsCannotShareAName(t *testing.T) {
	var s Service
	s.Handle("call", nil)
	s.HandleStream("stream", nil)
	for _, name := range []string{"call", "stream"} {
		require.Panics(t, func() { s.Handle(name, nil) })
		require.Panics(t, func() { s.HandleStream(name, nil) })
	}
}
