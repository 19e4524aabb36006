package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store"
)

// The values of RepoInfo.State.
const (
	StatePending        = "pending" // no verified copy yet
	StateSynchronized   = "synchronized"
	StateDesynchronized = "desynchronized" // a newer revision is known of
	StateParked         = "parked"         // an app failed on its next change
	StateDamaged        = "damaged"        // the stored copy is being repaired
	StateInactive       = "inactive"
)

// RepoInfo describes a repo, and says why it is behind if it is.
type RepoInfo struct {
	DID string `json:"did"`
	// Rev is the held revision, Head its commit and Root its tree. A purged
	// repo keeps only Rev.
	Rev     atp.Rev `json:"rev,omitzero"`
	Head    atp.CID `json:"head,omitzero"`
	Root    atp.CID `json:"root,omitzero"`
	Loaded  bool    `json:"loaded"`
	Records int64   `json:"records"`
	// Refused counts those of them that have only their CID.
	Refused int64 `json:"refused,omitempty"`

	Active bool   `json:"active"`
	Status string `json:"status,omitempty"`
	// Hidden is set if the operator has hidden the account itself, and not just its host.
	Hidden bool `json:"hidden,omitempty"`
	// Handle is what the DID document claims. It is not verified.
	Handle string `json:"handle,omitempty"`
	Host   string `json:"host,omitempty"`

	State string `json:"state"`
	// Why explains any state but synchronized, or a fetch for newly kept collections, and Next what will be done.
	Why  string `json:"why,omitempty"`
	Next string `json:"next,omitempty"`
	// NextAt is when, unless it only waits for its turn.
	NextAt time.Time `json:"next_at,omitzero"`
	// Newest is the highest revision known of, if above Rev.
	Newest   atp.Rev `json:"newest,omitzero"`
	Buffered int64   `json:"buffered"` // commits that wait
	Retries  int     `json:"retries"`
	// Resyncing is set on a loaded repo from an operator's order until the host has answered. Why tells of a failure.
	Resyncing bool `json:"resyncing,omitempty"`
	// VerifiedAt is a time since which the answering replica's records have been
	// shown to give the signed root.
	VerifiedAt time.Time `json:"verified_at,omitzero"`
}

// Repo describes a repo.
func (q *Service) Repo(ctx context.Context, did string) (RepoInfo, error) {
	return readShard(ctx, q.gate, q.calls.repo, q.cluster.ShardOf(did), did)
}

func readRepo(v store.View, did string) (RepoInfo, error) {
	s, err := v.State(did)
	if err != nil {
		return RepoInfo{}, err
	} else if !known(&s) && s.Problem != "" {
		return RepoInfo{}, fmt.Errorf("%w: %s", ErrUnknownRepo, s.Problem)
	} else if !known(&s) {
		return RepoInfo{}, ErrUnknownRepo
	}
	scrub, scrubErr := v.Scrub()
	header, headerErr := v.Header()
	s.VerifiedAt = scrub.VerifiedAt(did, &s)
	info := describeRepo(did, &s)
	next, at := nextStep(&s)
	if info.Next = next; at != 0 {
		info.NextAt = (at - header.Ahead).Std()
	}
	return info, errors.Join(scrubErr, headerErr)
}

func describeRepo(did string, s *actor.State) RepoInfo {
	info := RepoInfo{
		DID: did, Rev: s.Rev, Root: s.Root, Loaded: s.Loaded(), Records: s.Records - s.Unkept, Refused: s.RefusedRecords, Active: s.Active(), Status: s.Status,
		Handle: s.Handle, Host: s.Host, Why: s.Problem, Buffered: s.Inbox, VerifiedAt: s.VerifiedAt.Std(),
	}
	if s.Loaded() {
		info.Head = atp.SumCID(atp.CodecCBOR, []byte(s.Commit))
	}
	if s.Removed() { // The state keeps these until the purge has ended.
		info.Handle = ""
	}
	if s.Status == actor.Erased {
		info.Host, info.Head, info.Root = "", atp.CID{}, atp.CID{}
	}
	info.Hidden = s.Hidden
	info.Resyncing = s.Forced && s.Active()
	if newest := s.Newest(); newest > s.Rev {
		info.Newest = newest
	}
	switch phase := s.Phase(); {
	case phase == actor.PhaseDamaged:
		info.State = StateDamaged
	case phase == actor.PhaseParked:
		info.State = StateParked
	case s.Status == actor.Blocked && (s.Hidden || s.HostHidden):
		info.State, info.Why = StateInactive, whyBlocked(s)
	case !s.Active():
		info.State, info.Why = StateInactive, cmp.Or(s.Problem, "the account is "+s.Status)
	case !s.Loaded():
		info.State, info.Why = StatePending, cmp.Or(s.Problem, "it has not been fetched yet")
	case phase == actor.PhaseInSync:
		info.State = StateSynchronized
	default:
		info.State, info.Why = StateDesynchronized, whyBehind(s)
	}
	if returning(s) {
		info.Why = whyReturning
	} else if s.Lacks() {
		info.Why = cmp.Or(info.Why, "its records of newly kept collections have yet to be fetched")
	}
	if info.State != StateSynchronized {
		info.Retries = int(max(s.Strikes, s.ParkFailures, s.LookupFailures))
	}
	return info
}

func whyBehind(s *actor.State) string {
	switch {
	case s.WaitsForKey():
		return cmp.Or(s.Problem, "its identity has changed, and commits wait for the new key")
	case s.Behind || s.Seen > s.Rev:
		return cmp.Or(s.Problem, "newer commits wait for a large change to finish")
	}
	return s.DescribeHint()
}

func whyBlocked(s *actor.State) string {
	why := "the operator has hidden the account and its host"
	if !s.HostHidden {
		why = "the operator has hidden the account"
	} else if !s.Hidden {
		why = "the operator has hidden its host"
	}
	if s.Objection() != "" {
		why += ", and it is also " + s.Objection()
	}
	return why
}

// The next steps that are requests to the repo's host.
const (
	askHost       = "ask the host for the account's status"
	fetchFromHost = "fetch it from its host, in the queue for "
)

// WaitsForHost reports whether a repo's next step is one of those.
func WaitsForHost(r RepoInfo) bool {
	return r.Host != "" && (r.Next == askHost && r.State != StateSynchronized || strings.HasPrefix(r.Next, fetchFromHost))
}

func nextStep(s *actor.State) (string, actor.Time) {
	class, _ := s.Wanted()
	if class == actor.Keyless {
		return "wait for its key, from the directory's export or a lookup", 0
	}
	queue := [...]string{actor.Repair: "repairs", actor.Hot: "very busy repos", actor.Busy: "busy repos", actor.Backfill: "the backfill", actor.Question: "questions"}[class]
	switch {
	case s.Parked():
		return "give the change to the apps again", s.RetryAt
	case s.NeedsPurge():
		return "delete its records", 0
	case s.TellStatus || s.TellIdentity:
		return "tell the apps of the account's change", 0
	case s.NeedsWithdrawal():
		return "take its records from the apps that want only active accounts", 0
	case s.ReplayDue():
		return "give its records to the apps that lack them", 0
	case s.Asked > s.Answered && (s.Rev != 0 || s.Host == ""):
		return "look the DID up", s.LookupAt
	case s.Check:
		return askHost, s.CheckAt
	case s.NeedsFetch() && s.Seeded:
		return "fetch it from the seed mirror", s.FetchAt
	case s.NeedsFetch():
		return fetchFromHost + queue, s.FetchAt
	case s.HintAt != 0 && s.Active():
		return "fetch it unless the stream brings the listed commit", s.HintAt
	}
	return "", 0
}
