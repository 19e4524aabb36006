package engine

import (
	"flag"
	"os"
	"runtime"
	"strconv"
	"testing"
)

// These tests mostly wait, so two run on each core. With more, their clusters starve each
// other under the race detector, and a single wait comes near its limit.
func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(min(32, 2*runtime.GOMAXPROCS(0)))); err != nil {
		panic(err)
	}
	os.Exit(m.Run())
}
