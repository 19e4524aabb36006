package sink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/client"
)

func TestAnAgeIsThatOfTheChangesAndNotOfTheirArrival(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(1000+second, 0) }
	change := func(second int64) client.Message {
		return client.Message{Changes: []client.Change{{TimeUS: at(second).UnixMicro()}}}
	}
	age := newAge(at(0))
	for _, step := range []struct {
		what    string
		msg     client.Message
		arrives int64
		asOf    time.Time
		behind  bool
	}{
		{"a backlog", change(-500), 1, time.Time{}, true},
		{"its end", client.Message{CaughtUp: true}, 2, at(0), false},
		{"a change by a clock that is slow", change(5), 10, at(5), false},
		{"one that has waited", change(6), 20, at(6), true},
		{"a heartbeat that has waited", client.Message{}, 30, at(8), false},
		{"a change by a clock that is fast", change(40), 31, at(31), false},
		{"a heartbeat", client.Message{}, 32, at(32), false},
	} {
		age.note(&step.msg, at(step.arrives))
		require.Equal(t, step.asOf, age.AsOf, step.what)
		require.Equal(t, step.behind, age.Behind, step.what)
	}
}
