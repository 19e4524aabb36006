package hosts

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestAFirstListingWaitsOnlyForAQuickExportAndAQuickList(t *testing.T) {
	reading, read := RelayState{Round: 1, Pages: 160}, RelayState{Round: 1, Pages: 160, Done: true}
	for name, c := range map[string]struct {
		keys  KeySupply
		relay RelayState
		took  time.Duration
		waits bool
	}{
		"both are being read":       {KeysPour, reading, time.Second, true},
		"the list is read":          {KeysPour, read, time.Second, true},
		"the export is read":        {KeysAreIn, reading, 50 * time.Second, true},
		"both are read":             {KeysAreIn, read, time.Second, false},
		"the export is slow":        {KeysTrickle, reading, time.Second, false},
		"the list is slow":          {KeysAreIn, reading, time.Minute, false},
		"the list is endless":       {KeysAreIn, RelayState{Round: 1, Pages: 100_000}, listPatience, false},
		"the list has not begun":    {KeysAreIn, RelayState{}, 0, false},
		"the list is read again":    {KeysAreIn, RelayState{Round: 1, Pages: 160, Again: true}, time.Second, false},
		"the list fails":            {KeysPour, RelayState{Round: 1, Failing: true}, time.Second, false},
		"the relay has no such one": {KeysPour, RelayState{Round: 1, Done: true}, time.Second, false},
	} {
		assert.Equal(t, c.waits, foretells(c.keys, c.relay, c.took), name)
	}
}
