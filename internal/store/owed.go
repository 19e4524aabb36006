package store

import (
	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/version"
)

// Owed counts the repos of which the apps' rows are about to change, although the records are not. A leader
// always keeps it, and stores it from version.Eighth.
type Owed struct {
	// Counted is set once the repos from before that are included.
	Counted bool `cbor:"1,keyasint,omitempty"`
	// Retried are those on which an app has failed, and Due the rest. Between its tries a repo is Parked instead.
	Due     int64 `cbor:"2,keyasint,omitempty"`
	Retried int64 `cbor:"3,keyasint,omitempty"`
}

func (o *Owed) add(s *actor.State, n int64) {
	switch {
	case !s.AppsMustFollow():
	case s.ParkFailures > 0:
		o.Retried += n
	default:
		o.Due += n
	}
}

func (h *Header) stored() *Header {
	if h.Format >= version.Eighth {
		return h
	}
	old := *h
	old.Owed = Owed{}
	return &old
}

// CountOwed reads only the repos that have work in hand. None may change meanwhile.
func (v View) CountOwed() (Owed, error) {
	const page = 1000
	owed := Owed{Counted: true}
	for from := (Timer{}); ; {
		timers, err := v.Timers(from, atTakeover, page)
		if err != nil {
			return Owed{}, err
		}
		for _, from = range timers {
			if s, err := v.State(from.DID); err == nil { // A row that cannot be read is the scrub's to report.
				owed.add(&s, 1)
			}
		}
		if len(timers) < page {
			return owed, nil
		}
	}
}
