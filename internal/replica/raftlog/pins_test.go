package raftlog

import (
	"testing"

	"github.com/larkfeed/atmirror/internal/version/pintest"
)

func TestPins(t *testing.T) {
	record := func(h header, payload []byte) []byte { return appendRecord(nil, 1, h, payload) }
	pintest.Check(t, "raftlog", pintest.Pins{
		"record": pintest.EachField(header{}, func(h header) []byte { return record(h, []byte("payload")) }),
		"state":  pintest.EachField(state{}, func(s state) []byte { return record(s.record(2)) }),
	})
}
