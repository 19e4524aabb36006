package changelog

import (
	"testing"

	"github.com/larkfeed/atmirror/internal/version/pintest"
)

func TestPins(t *testing.T) {
	entry := func(e Entry) []byte { return e.append(nil) }
	pintest.Check(t, "changelog", pintest.Pins{
		"ack":    pintest.EachField(Ack{}, func(a Ack) []byte { return a.append(nil) }),
		"entry":  pintest.EachField(Entry{}, entry),
		"notice": pintest.EachField(Entry{form: formNotice}, entry),
		"head":   pintest.EachField(Part{}, func(p Part) []byte { return p.appendHead(nil) }),
		"op":     pintest.EachField(rawOp{}, func(op rawOp) []byte { return op.append(nil, []byte("by"), Full) }),
	})
}
