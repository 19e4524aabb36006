package store

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadAheadKeepsOrderAndErrorsAndLeavesNothingRunning(t *testing.T) {
	value, errLast := make([]byte, readAheadBytes/3), errors.New("last")
	for rows := range 20 {
		for wanted := 1; wanted <= rows+2; wanted++ {
			running := true
			source := func(yield func(row, error) bool) {
				defer func() { running = false }()
				for i := range rows {
					if !yield(row{key: fmt.Append(nil, i), value: value}, nil) {
						return
					}
				}
				yield(row{}, errLast)
			}
			got := 0
			for r, err := range readAhead(source) {
				if got == rows {
					require.ErrorIs(t, err, errLast)
				} else {
					require.NoError(t, err)
					require.Equal(t, fmt.Sprint(got), string(r.key))
				}
				if got++; got == wanted {
					break
				}
			}
			require.Equal(t, min(wanted, rows+1), got)
			require.False(t, running)
		}
	}
}
