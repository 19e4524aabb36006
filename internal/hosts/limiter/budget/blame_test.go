package budget

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// asker makes one request at a time, as soon as it may.
type asker struct {
	*Host
	now Time
}

func newAsker() *asker { return &asker{New(0, false), time.Second} }

// ask returns how long the request had to wait.
func (a *asker) ask(route Route, subject uint32, outcome Outcome, headers Headers) time.Duration {
	start := a.now
	for a.Ready(a.now, route, true) > a.now {
		a.now += 10 * ms
	}
	a.Observe(a.now, Report{Ticket: a.Take(a.now, route), Node: 1, Route: route, Subject: subject, Outcome: outcome, Headers: headers})
	a.now += ms
	return a.now - start
}

func TestOneReposOwnLimitDoesNotStopItsHost(t *testing.T) {
	for name, headers := range map[string]Headers{
		"stated":      {Limit: 1, Reset: 1_800_003_600, ResetIn: time.Hour, RetryAfter: MaxPause},
		"nearly over": {Limit: 1, Reset: 1_800_000_200, ResetIn: 200 * time.Second, RetryAfter: 200 * time.Second},
		"unstated":    {RetryAfter: MaxPause},
	} {
		a := newAsker()
		a.ask(Repo, 1, Succeeded, Headers{})
		for range 3 {
			a.ask(Repo, 1, Refused, headers)
		}
		for subject := range uint32(20) {
			require.Less(t, a.ask(Repo, 2+subject, Succeeded, Headers{}), time.Second, name)
		}
		require.Zero(t, a.Rate(Repo), name)

		for subject := range uint32(commonRefusals) {
			a.ask(Repo, 40+subject, Refused, headers)
		}
		require.Greater(t, a.ask(Repo, 32, Succeeded, Headers{}), 3*time.Minute, "%s, for every repo", name)
	}
}

func TestAMethodThatFailsIsLeftAloneAndStopsNoOther(t *testing.T) {
	for _, outcome := range []Outcome{Failed, Unavailable} {
		a := newAsker()
		a.ask(Listing, 1, Succeeded, Headers{})
		for subject := range uint32(20) {
			a.ask(General, 2+subject, outcome, Headers{})
		}
		for subject := range uint32(20) {
			require.Less(t, a.ask(Repo, 100+subject, Succeeded, Headers{}), time.Second)
		}
		a.ask(General, 50, outcome, Headers{})
		a.ask(Listing, 1, Succeeded, Headers{})
		require.Greater(t, a.ask(General, 51, outcome, Headers{}), maxDownPause-time.Second)
	}
}
