package budget

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/larkfeed/atmirror/internal/testenv"
)

// See journal/bugs/long-window-that-refuses-with-503.md.
func TestADeepSlowBucketRefusesFewInItsFirstHour(t *testing.T) {
	w := newWorld(1, 40*ms, map[Route]*limiter{Repo: {limit: 30, window: time.Minute, bucket: true, bare: true, refusal: Unavailable}})
	w.run(time.Minute)
	w.run(time.Hour)
	testenv.ExpectFailure(t, func(t assert.TestingT) { assert.Less(t, w.refused, w.sent/200) })
}

// See journal/bugs/names-of-one-server.md.
func TestAGreedyProgramAtTheSameAddressCausesFewRefusals(t *testing.T) {
	l := &limiter{limit: 10, window: time.Second}
	w := newWorld(1, 40*ms, map[Route]*limiter{Repo: l})
	var sent, refused int
	for at := w.now; at < 20*time.Minute; at += 30 * ms {
		w.run(at - w.now)
		l.serve(w.now)
		sent, refused = sent+w.sent, refused+w.refused
	}
	t.Log(sent, "sent,", refused, "refused")
	testenv.ExpectFailure(t, func(t assert.TestingT) { assert.LessOrEqual(t, refused, sent/200) })
}
