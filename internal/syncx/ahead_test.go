package syncx

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAheadKeepsOrderAndErrorsAndLeavesNothingRunning(t *testing.T) {
	type row struct{ key, value []byte }
	value, errLast := make([]byte, aheadBytes/3), errors.New("last")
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
			for r, err := range Ahead(source, func(r row) int { return len(r.value) }) {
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
