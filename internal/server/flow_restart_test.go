package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/firehose"
)

func TestARestartIsNoNewEvent(t *testing.T) {
	for name, c := range map[string]struct {
		seqs []atp.Seq // a minute apart, up to now
		want bool
	}{
		"this node starts beside a silent relay": {[]atp.Seq{0, 70}, false},
		"a peer starts, and reads again":         {[]atp.Seq{60, 70, 0, 65}, false},
		"it has read all again":                  {[]atp.Seq{60, 70, 0, 65, 70}, false},
		"an event follows the start":             {[]atp.Seq{0, 70, 71}, true},
		"the relay counts from one again":        {[]atp.Seq{60, 70, 1, 2}, true},
	} {
		var f flow
		for i, seq := range c.seqs {
			f = f.after(firehose.Status{Connected: true, Seq: seq}, time.Now().Add(time.Duration(i+1-len(c.seqs))*time.Minute))
		}
		h := history{nodes: map[string]nodeSample{"a": {flows: map[string]flow{"relay": f}}}}
		require.Equal(t, c.want, h.flowing(), name)
	}
}
