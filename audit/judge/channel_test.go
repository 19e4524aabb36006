package judge

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/audit/record"
	"github.com/larkfeed/atmirror/sim"
)

func TestOnlyAHeldEventIsPassedAndOnlyByOtherRecords(t *testing.T) {
	type event struct {
		rev  sim.Rev
		path record.Digest
		at   float64
	}
	for name, c := range map[string]struct {
		sound  bool
		events []event
	}{
		"held":                       {true, []event{{110, 1, 11}, {130, 2, 31}, {120, 1, 74}}},
		"two wait for one hold":      {true, []event{{100, 1, 2}, {130, 2, 31}, {110, 1, 65}, {120, 1, 65}}},
		"too soon for a hold":        {false, []event{{110, 1, 11}, {130, 2, 31}, {120, 1, 70}}},
		"nothing held its record":    {false, []event{{110, 3, 11}, {130, 2, 31}, {120, 1, 74}}},
		"passed by its own record":   {false, []event{{110, 1, 11}, {130, 1, 12}, {120, 1, 74}}},
		"the two change places":      {false, []event{{100, 1, 2}, {130, 2, 31}, {120, 1, 65}, {110, 1, 65}}},
		"passed after the hold ends": {false, []event{{100, 1, 2}, {110, 1, 65}, {130, 2, 66}, {120, 1, 67}}},
	} {
		r := full()
		r.Channel = nil
		for i, e := range c.events {
			r.Channel = append(r.Channel, record.Event{ID: uint64(i + 1), Rev: e.rev, Path: e.path, At: at(e.at)})
		}
		r.Channel[len(r.Channel)-1].Digest = 100 // The records end right.
		if c.sound {
			require.NotContains(t, broken(r), WrongChannel, name)
		} else {
			require.Contains(t, broken(r), WrongChannel, name)
		}
	}
}
