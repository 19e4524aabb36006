package feed

import (
	"testing"

	"github.com/larkfeed/atmirror/internal/version/pintest"
)

func TestPins(t *testing.T) {
	cursor := func(s Scope) []byte { return s.AppendCursor(nil, Cursor{{Log: 300, Loads: 7}, {Log: 1000}, {}}) }
	pintest.Check(t, "feed", pintest.Pins{"cursor": pintest.EachField(Scope{}, cursor)})
}
