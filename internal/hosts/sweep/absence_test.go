package sweep

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func parked(string) (string, error) { return "", errors.New("host's reply is not JSON") }

func (r *rig) requestsIn(d time.Duration) (n int) {
	r.with(func() { r.requests = 0 })
	time.Sleep(d)
	r.with(func() { n = r.requests })
	return n
}

func TestADomainThatNeverAnsweredIsAskedEverMoreRarely(t *testing.T) {
	withRig(t, 1, 10, 50, func(t *testing.T, r *rig) {
		r.with(func() { r.twist = parked })
		time.Sleep(time.Hour)
		assert.LessOrEqual(t, r.requestsIn(time.Hour), 4)
		r.failOver(t)
		assert.LessOrEqual(t, r.requestsIn(2*time.Hour), 5, "a new owner knows of it")

		r.with(func() { r.twist, r.event = nil, time.Now() })
		r.until(t, 5*time.Second, func() bool { return r.passes > 0 })
	})
}

func TestAHostThatWasListedIsFoundAgainWithinFiveMinutes(t *testing.T) {
	withRig(t, 1, 10, 50, func(t *testing.T, r *rig) {
		r.until(t, time.Minute, func() bool { return r.passes > 0 })
		r.with(func() { r.twist = parked })
		time.Sleep(time.Hour)
		assert.LessOrEqual(t, r.requestsIn(time.Hour), 16)
		r.with(func() { r.twist, r.passes = nil, 0 })
		r.until(t, 5*time.Minute, func() bool { return r.passes > 0 })
	})
}
