package engine

import (
	"flag"
	"os"
	"testing"
)

// These tests mostly wait, so many can run at once on few cores.
func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", "16"); err != nil {
		panic(err)
	}
	os.Exit(m.Run())
}
