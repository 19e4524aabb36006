package larkfeed

import (
	"net/http"
	"time"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/httpjson"
)

// An account is active on a day if it has a record whose key is dated that day, in UTC. The repo has a private key with the number of
// those records for each such day, and the day's counter moves when that leaves 0 or reaches it. So a rebuild gives the same figures.

const (
	oneDay = 24 * time.Hour
	// A request has usualDays, and up to maxDays.
	usualDays, maxDays = 30, 3660
)

// day counts them since 1970.
type day uint32

func dayOf(t time.Time) day { return day(t.Unix() / int64(oneDay/time.Second)) }

func (d day) time() time.Time { return time.Unix(int64(d)*int64(oneDay/time.Second), 0).UTC() }

func (d day) key(dst []byte) []byte { return append(dst, dayTag, byte(d>>16), byte(d>>8), byte(d)) }

// noteDay is told of each record that the change adds (+1) or removes (-1). Those of one day come in runs.
func (w *writer) noteDay(rkey string, delta int64) {
	tid := parseTID(rkey)
	if tid == 0 {
		return
	}
	if d := dayOf(atmirror.Rev(tid).Time()); d != w.day {
		w.endRun()
		w.day = d
	}
	w.run += delta
}

func (w *writer) endRun() {
	if w.run == 0 {
		return
	} else if w.days == nil {
		w.days = map[day]int64{}
	}
	w.days[w.day] += w.run
	w.run = 0
}

func (w *writer) writeDays() {
	w.endRun()
	for d, delta := range w.days {
		if delta != 0 {
			w.tally(d.key(w.key[:0]), delta, w.change.Since == 0)
		}
	}
}

type activeDay struct {
	Day      string `json:"day"`
	Accounts int64  `json:"accounts"`
}

type activity struct {
	// Days is oldest first. It is empty while the app's new version is being built.
	Days     []activeDay `json:"days"`
	Building bool        `json:"building,omitempty"`
}

// active gives the daily active accounts.
func (s service) active(r *http.Request) (any, error) {
	until, err := dayParam(r, "until", dayOf(s.reader.Now())+1)
	if err != nil {
		return nil, err
	}
	since, err := dayParam(r, "since", until-min(until, usualDays))
	if err != nil {
		return nil, err
	} else if since > until || until-since > maxDays {
		return nil, httpjson.BadRequest("since must come before until, by at most %d days", maxDays)
	}
	return inOneVersion(r.Context(), s.reader, func(isVersion4 bool) (activity, error) {
		a := activity{[]activeDay{}, isVersion4}
		var keys [][]byte
		for d := since; d < until && !isVersion4; d++ {
			keys = append(keys, d.key(nil))
		}
		sums, err := s.reader.Sum(r.Context(), keys)
		for i, n := range sums {
			a.Days = append(a.Days, activeDay{(since + day(i)).time().Format(time.DateOnly), n})
		}
		return a, err
	})
}

func dayParam(r *http.Request, name string, usual day) (day, error) {
	text := r.URL.Query().Get(name)
	if text == "" {
		return usual, nil
	}
	t, err := time.Parse(time.DateOnly, text)
	if err != nil || t.Year() < 1970 {
		return 0, httpjson.BadRequest("%s must be a date like 2025-01-31, from 1970 on", name)
	}
	return dayOf(t), nil
}
