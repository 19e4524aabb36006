// Package channel is a client of Tap's wire protocol that judges what it is sent
// by the simulator's truth, and a benchmark around it. It knows a program only
// by that protocol, so Tap and a mirror are measured alike.
package channel

import (
	"encoding/json"
	"fmt"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/check"
)

var seed = maphash.MakeSeed()

// event is a message, with the fields of a record that the truth can vouch for.
type event struct {
	ID     uint64
	Record *struct {
		Live                                    bool
		DID, Rev, Collection, RKey, Action, CID string
		Record                                  *struct {
			Text    string
			Subject subject
		}
	}
	Identity *struct {
		DID, Handle, Status string
		Active              bool `json:"is_active"`
	}
}

// subject is the DID that a follow names, or the URI that a like does.
type subject string

func (s *subject) UnmarshalJSON(data []byte) error {
	if data[0] != '{' {
		return json.Unmarshal(data, (*string)(s))
	}
	return json.Unmarshal(data, &struct{ URI *string }{(*string)(s)})
}

// held is what an app would hold of one record, as hashes. body is 0 for a
// record that came without its JSON.
type held struct{ cid, body uint64 }

// account is what an app would hold of one repo.
type account struct {
	records map[uint64]held // by path
	status  string
	liveRev sim.Rev // the newest commit seen
}

// Judge applies events as an app would. It is safe for concurrent use, so long
// as one repo's events are given in order.
type Judge struct {
	check.Verdict
	// Backfilled counts the record events that were not live, repeats included.
	Backfilled atomic.Int64
	// LastBackfill is when the last of them arrived, in Unix nanoseconds.
	LastBackfill atomic.Int64

	net     *sim.Network
	stripes [64]stripe
}

type stripe struct {
	mu       sync.Mutex
	accounts map[int]*account
	lags     []Lag
}

// Lag is how long after its scheduled time a commit's first event arrived.
type Lag struct {
	At   time.Time
	Took time.Duration
}

// NewJudge returns a judge that has seen nothing.
func NewJudge(net *sim.Network) *Judge {
	j := &Judge{net: net}
	for i := range j.stripes {
		j.stripes[i].accounts = map[int]*account{}
	}
	return j
}

func (j *Judge) with(repo sim.Repo, fn func(*stripe, *account)) {
	s := &j.stripes[repo.Index%len(j.stripes)]
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.accounts[repo.Index] == nil {
		s.accounts[repo.Index] = &account{records: map[uint64]held{}, status: sim.StatusActive}
	}
	fn(s, s.accounts[repo.Index])
}

// Take judges one message.
func (j *Judge) Take(message []byte, arrived time.Time) {
	var e event
	var did string
	err := json.Unmarshal(message, &e)
	if e.Record != nil {
		did = e.Record.DID
	} else if e.Identity != nil {
		did = e.Identity.DID
	}
	repo, ok := j.net.Lookup(did)
	if err != nil || !ok {
		j.Failf("an event is not about a known repo (%v): %.300s", err, message)
		return
	}
	j.with(repo, func(s *stripe, a *account) {
		if e.Record == nil {
			if a.status = e.Identity.Status; a.status == sim.StatusDeleted {
				clear(a.records)
			}
		} else if err := j.takeRecord(s, a, repo, &e, arrived); err != nil {
			j.Failf("%v: %.300s", err, message)
		}
	})
}

func (j *Judge) takeRecord(s *stripe, a *account, repo sim.Repo, e *event, arrived time.Time) error {
	r := e.Record
	path := r.Collection + "/" + r.RKey
	if key := maphash.String(seed, path); r.Action == "delete" {
		delete(a.records, key)
	} else if r.Record == nil {
		a.records[key] = held{cid: maphash.String(seed, r.CID)}
	} else {
		a.records[key] = held{maphash.String(seed, r.CID), maphash.String(seed, r.Record.Text+string(r.Record.Subject))}
	}
	if !r.Live {
		j.Backfilled.Add(1)
		j.LastBackfill.Store(arrived.UnixNano())
		return nil
	}
	rev, _ := sim.ParseRev(r.Rev)
	commit, _ := repo.Commit(rev)
	if !slices.ContainsFunc(commit.Ops, func(op sim.Op) bool {
		return op.Path == path && op.Action == r.Action && (r.Action == "delete" || op.CID.String() == r.CID)
	}) {
		return fmt.Errorf("no commit of %s has this op", r.DID)
	}
	if rev > a.liveRev {
		a.liveRev, s.lags = rev, append(s.lags, Lag{commit.At, arrived.Sub(commit.At)})
	}
	return nil
}

// Lags returns those of the commits that have arrived since the last call.
func (j *Judge) Lags() (lags []Lag) {
	for i := range j.stripes {
		s := &j.stripes[i]
		s.mu.Lock()
		lags, s.lags = append(lags, s.lags...), nil
		s.mu.Unlock()
	}
	return lags
}

// Differs says how what the app holds of a repo differs from the present truth, or returns nil.
func (j *Judge) Differs(repo sim.Repo) (err error) {
	state := repo.State()
	j.with(repo, func(_ *stripe, a *account) {
		if a.status != state.Status {
			err = fmt.Errorf("%s is %s, but the channel says %s", repo.DID(), state.Status, a.status)
		}
		if state.Status != sim.StatusActive {
			return
		}
		records, _ := repo.Records(state.Rev)
		count := 0
		for r := range records {
			count++
			got := a.records[maphash.Bytes(seed, r.Path)]
			if got.cid != maphash.String(seed, r.CID.String()) || got.body != maphash.String(seed, string(r.Text)+string(r.Subject)) && (!r.Odd || got.body != 0) {
				err = fmt.Errorf("%s/%s is missing or wrong", repo.DID(), r.Path)
				return
			}
		}
		if count != len(a.records) {
			err = fmt.Errorf("%s has %d records, but the channel leaves %d", repo.DID(), count, len(a.records))
		}
	})
	return err
}

// Converged returns the first difference in any repo, or nil.
func (j *Judge) Converged() error {
	for i := range j.net.NumRepos() {
		if err := j.Differs(j.net.Repo(i)); err != nil {
			return err
		}
	}
	return nil
}
