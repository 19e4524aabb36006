package testenv

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// watched is a test whose failures are only noted.
type watched struct {
	testing.TB
	failed bool
}

func (w *watched) Errorf(string, ...any) { w.failed = true }

func TestOnlyAFailedCheckCountsAsAnOpenBug(t *testing.T) {
	fails := func(fixed bool) bool {
		w := &watched{TB: t}
		ExpectFailure(w, func(t assert.TestingT) { assert.True(t, fixed) })
		return w.failed
	}
	t.Setenv(showOpenBugs, "")
	assert.False(t, fails(false))
	assert.True(t, fails(true))
	assert.Panics(t, func() { ExpectFailure(t, func(assert.TestingT) { panic("the bug") }) })

	t.Setenv(showOpenBugs, "1")
	assert.True(t, fails(false))
	assert.False(t, fails(true))
}
