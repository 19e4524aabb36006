package fitness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/larkfeed/atmirror/internal/testenv"
)

func TestLateTimersOnFullCoresMoveNoLeadsToPeersThatAreFullToo(t *testing.T) {
	own, theirs := NoWork(), NoWork()
	own[CPU], theirs[CPU] = 700*time.Millisecond, 50*time.Millisecond
	var judge Judge
	var verdict Verdict
	for tenth := range int64(20) {
		verdict, _ = judge.Step(time.UnixMilli(100*tenth), own, true, []Peer{{Waits: theirs, CoresFull: true}, {Waits: theirs, CoresFull: true}})
	}
	testenv.ExpectFailure(t, func(t assert.TestingT) { assert.Empty(t, verdict.Unfit) })
}
