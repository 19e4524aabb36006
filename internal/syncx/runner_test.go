package syncx

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestFunctionsThatBlockHoldUpNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r Runner
		var begun atomic.Int32
		end := make(chan struct{})
		defer close(end)
		for round := range int32(3) {
			for i := range 1000 {
				r.Go(func() {
					if begun.Add(1); i%3 == 0 {
						<-end
					}
				})
			}
			synctest.Wait()
			require.Equal(t, 1000*(round+1), begun.Load())
		}
	})
}
