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
		h := history{nodes: map[string]nodeSample{"a": {answered: true, flows: map[string]flow{"relay": f}}}}
		require.Equal(t, c.want, h.flowing(), name)
	}
}

func TestAnEventThatOneNodeReadsLateIsNotNew(t *testing.T) {
	after := func(ago time.Duration, seq atp.Seq) nodeSample {
		f := flow{}.after(firehose.Status{Connected: true, Seq: 50}, time.Now().Add(-time.Hour))
		return nodeSample{answered: true, flows: map[string]flow{"relay": f.after(firehose.Status{Connected: true, Seq: seq}, time.Now().Add(-ago))}}
	}
	for seq, want := range map[atp.Seq]bool{60: false, 70: false, 71: true} {
		h := history{nodes: map[string]nodeSample{"timely": after(time.Minute, 70), "late": after(0, seq)}}
		require.Equal(t, want, h.flowing(), "the late one has come to %d", seq)
	}
}
