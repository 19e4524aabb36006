package race

import (
	"crypto/rand"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// TestRace prints what chance decides: the order of goroutines, of a map and of select, and random text.
func TestRace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var all sync.WaitGroup
		left, right, keys := make(chan int, 100), make(chan int, 100), map[int]bool{}
		for i := range 100 {
			keys[i] = true
		}
		for key := range keys {
			all.Go(func() {
				time.Sleep(time.Second)
				select {
				case left <- key:
				case right <- key:
				}
			})
		}
		all.Wait()
		for len(left) > 0 {
			fmt.Print(<-left, " ")
		}
		fmt.Println(rand.Text())
	})
}
