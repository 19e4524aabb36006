//go:build interop

package interop

import (
	"context"
	"log"
	"os"
	"testing"

	"github.com/larkfeed/atmirror/sim/scenario"
)

// atmirror is the program that the tests run, built once for all of them.
var atmirror string

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "interop")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(dir)
	if atmirror, err = scenario.Build(context.Background(), "atmirror", dir); err != nil {
		log.Panic(err)
	}
	m.Run()
}
