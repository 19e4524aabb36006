package sim

import (
	"cmp"
	"iter"
	"slices"
	"sort"
	"time"

	"github.com/larkfeed/atmirror/sim/repo"
	"github.com/larkfeed/atmirror/sim/wire"
)

// Repo is a handle on one account's truth. It is cheap to copy.
//
// Its records come from the seed and the list of ops, never from the tree that hosts serve.
type Repo struct {
	Index int
	net   *Network
}

// NumRepos counts the accounts, those created since the start included. They are numbered from 0.
func (n *Network) NumRepos() int {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return len(n.accounts) + len(n.created)
}

// Repo returns account i.
func (n *Network) Repo(i int) Repo { return Repo{Index: i, net: n} }

// Lookup finds an account by DID.
func (n *Network) Lookup(did string) (Repo, bool) {
	if i, ok := n.world.Index(did); ok {
		return n.Repo(i), i < len(n.accounts) || i < n.NumRepos() && n.Repo(i).DID() == did
	}
	n.mu.RLock()
	defer n.mu.RUnlock()
	i, ok := n.webDIDs[did]
	return n.Repo(i), ok
}

// Active returns the accounts that the traffic goes to, busiest first.
func (n *Network) Active() []Repo {
	repos := make([]Repo, len(n.active))
	for rank, i := range n.active {
		repos[rank] = n.Repo(i)
	}
	return repos
}

// Changed returns, in order, the accounts that have a history.
func (n *Network) Changed() (repos []Repo) {
	for i := range n.NumRepos() {
		if r := n.Repo(i); n.existing(i) != nil && len(r.history().events) > 0 {
			repos = append(repos, r)
		}
	}
	return repos
}

// DID returns the account's DID.
func (r Repo) DID() string {
	if a := r.net.existing(r.Index); a != nil {
		return a.did
	}
	return r.net.plcDID(r.Index)
}

// Handle returns the one that the account claims now, if the network has handles.
func (r Repo) Handle() string { return r.net.handle(r.Index, r.net.standing(r.Index).identity) }

// State returns where the account stands now.
func (r Repo) State() State {
	s := r.net.standing(r.Index)
	return State{Rev: s.rev, Status: s.status, Host: s.host, Unreachable: r.net.hosts[s.host].dead() || r.Malformed(), Unverifiable: s.unverifiable}
}

// Disowned reports whether a host that the account has left has told anyone that it is not active there.
func (r Repo) Disowned() bool {
	former := r.net.standing(r.Index).former
	return former != nil && former.disowned.Load()
}

// OmitsSince reports whether the repo's first or present host leaves since out of its commits.
func (r Repo) OmitsSince() bool {
	hosts := r.net.hosts
	return hosts[r.State().Host].Group.NullSince || r.Index < len(r.net.accounts) && hosts[r.net.firstHostOf(r.Index)].Group.NullSince
}

// Base returns the revision and record count at the start, both zero for an account created since.
func (r Repo) Base() (Rev, int) {
	if r.Index >= len(r.net.accounts) {
		return 0, 0
	}
	base := r.net.world.Base(r.Index)
	return base.Rev(), base.Len()
}

// BaseStatus returns the account's status at the start.
func (r Repo) BaseStatus() string { return r.net.baseStatus(r.Index) }

// BaseCollections iterates over the collections of the records at the start, one for each. It makes no record.
func (r Repo) BaseCollections(yield func(string) bool) {
	for key := range (history{base: r.net.world.Base(r.Index)}).keys(0) {
		if !yield(key.Collection().String()) {
			return
		}
	}
}

// Head returns the CIDs of the current commit and of its tree.
func (r Repo) Head() (commit, data CID) {
	if a := r.net.existing(r.Index); a != nil {
		a.locked(func() { commit, data = a.commit, a.head.tree.Root() })
		return commit, data
	}
	data = r.net.world.Base(r.Index).Tree().Root()
	return wire.Sum(r.net.baseCommit(r.Index, data)), data
}

// LoadedAt returns when an export of the repo was first sent to its end, or the zero time.
func (r Repo) LoadedAt() time.Time {
	if at := r.downloads().loadedAt.Load(); at != 0 {
		return time.Unix(0, at)
	}
	return time.Time{}
}

// Exporting counts the exports of the repo that are under way.
func (r Repo) Exporting() int { return int(r.downloads().exporting.Load()) }

func (r Repo) downloads() *downloads {
	if r.Index < len(r.net.accounts) {
		return &r.net.downloads[r.Index]
	}
	return &r.net.existing(r.Index).downloads
}

// history is an account's past. Both lists only grow, so it can be read without the lock.
type history struct {
	base    repo.Base
	baseRev Rev
	events  []event
	ops     []repo.Op
}

func (r Repo) history() history {
	h := history{base: r.net.world.Base(r.Index)}
	h.baseRev, _ = r.Base()
	if a := r.net.existing(r.Index); a != nil {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.follow()
		h.events, h.ops = a.events, a.ops
	}
	return h
}

// History returns the account's events since the start, skipping the first from.
func (r Repo) History(from int) (events []Event) {
	h := r.history()
	for i := from; i < len(h.events); i++ {
		events = append(events, h.event(i))
	}
	return events
}

// Timeline is the whole History without the ops of commits, which are most of its work.
func (r Repo) Timeline() []Event {
	h := r.history()
	events := make([]Event, len(h.events))
	for i, e := range h.events {
		if events[i] = h.head(i); e.kind != EventCommit {
			events[i] = h.event(i)
		}
	}
	return events
}

// Commit finds the commit or sync event that made rev.
func (r Repo) Commit(rev Rev) (Event, bool) {
	h := r.history()
	if i, ok := h.find(rev); ok {
		return h.event(i), true
	}
	return Event{}, false
}

// CommitHead is Commit without the Ops, which are most of its work.
func (r Repo) CommitHead(rev Rev) (Event, bool) {
	h := r.history()
	if i, ok := h.find(rev); ok {
		return h.head(i), true
	}
	return Event{}, false
}

func (h history) find(rev Rev) (int, bool) {
	i := sort.Search(len(h.events), func(i int) bool { return h.events[i].highest >= rev })
	return i, i < len(h.events) && h.events[i].rev == rev && rev > h.baseRev
}

func (h history) head(i int) Event {
	e := h.events[i]
	return Event{Kind: e.kind, Rev: e.rev, Since: e.since, At: time.Unix(0, e.at), Status: e.status.String(), Damage: e.damage.String()}
}

func (h history) event(i int) Event {
	out, from := h.head(i), uint32(0)
	if i > 0 {
		from = h.events[i-1].opsEnd
	}
	out.Ops = describe(h.base, h.ops[from:h.events[i].opsEnd])
	return out
}

// describe spells ops out.
func describe(base repo.Base, ops []repo.Op) (out []Op) {
	if len(ops) == 0 {
		return nil
	}
	buf, base := make([]byte, 0, 512), base.WithKnown()
	cid := func(key repo.Key, rev Rev) CID {
		if rev == 0 {
			return CID{}
		} else if known, ok := base.KnownCID(key, rev); ok {
			return known
		}
		buf = base.Record(buf, key, rev).Bytes
		return wire.Sum(buf)
	}
	out = make([]Op, len(ops))
	for i, op := range ops {
		out[i] = Op{Action: "update", Path: op.Key.String(), CID: cid(op.Key, op.Rev), Prev: cid(op.Key, op.Prev)}
		if op.Rev == 0 {
			out[i].Action = "delete"
		} else if op.Prev == 0 {
			out[i].Action = "create"
		}
	}
	return out
}

// opsUpTo returns how many ops lie between the base and a revision.
func (h history) opsUpTo(rev Rev) (int, bool) {
	if rev == h.baseRev {
		return 0, true
	}
	if i, ok := h.find(rev); ok {
		return int(h.events[i].opsEnd), true
	}
	return 0, false
}

// netOps returns the net effect of consecutive ops, sorted by key.
func netOps(ops []repo.Op) []repo.Op {
	sorted := slices.Clone(ops)
	slices.SortStableFunc(sorted, func(a, b repo.Op) int { return cmp.Compare(a.Key, b.Key) })
	merged := sorted[:0]
	for _, op := range sorted {
		if last := len(merged) - 1; last >= 0 && merged[last].Key == op.Key {
			merged[last].Rev = op.Rev
		} else {
			merged = append(merged, op)
		}
	}
	return slices.DeleteFunc(merged, func(op repo.Op) bool { return op.Rev == op.Prev })
}

// invert turns ops into those that undo them.
func invert(ops []repo.Op) []repo.Op {
	for i := range ops {
		ops[i].Rev, ops[i].Prev = ops[i].Prev, ops[i].Rev
	}
	return ops
}

// keys iterates over the records that exist after the first ops, with the revision that wrote each.
func (h history) keys(ops int) iter.Seq2[repo.Key, Rev] {
	return func(yield func(repo.Key, Rev) bool) {
		changes := netOps(h.ops[:ops])
		for pos := 0; pos < h.base.Len() || len(changes) > 0; {
			key, rev := ^repo.Key(0), Rev(0)
			if pos < h.base.Len() {
				key, rev = h.base.At(pos)
			}
			if len(changes) == 0 || key <= changes[0].Key {
				pos++
			}
			if len(changes) > 0 && changes[0].Key <= key {
				key, rev, changes = changes[0].Key, changes[0].Rev, changes[1:]
			}
			if rev != 0 && !yield(key, rev) {
				return
			}
		}
	}
}

// Records iterates over the records at rev in path order. It reports false if the repo never had that revision.
func (r Repo) Records(rev Rev) (iter.Seq[Record], bool) {
	h := r.history()
	ops, ok := h.opsUpTo(rev)
	if !ok {
		return nil, false
	}
	return func(yield func(Record) bool) {
		var out Record
		for key, rev := range h.keys(ops) {
			made := h.base.Record(out.Bytes, key, rev)
			out = Record{
				Collection: key.Collection().String(), Path: key.Append(out.Path[:0]), CID: wire.Sum(made.Bytes),
				Bytes: made.Bytes, Subject: made.Subject, Text: made.Text,
				Odd: key.Collection() == repo.Post && repo.OddityOf(rev) != repo.Plain,
			}
			out.Malformed, out.Oversized = out.Odd && !repo.OddityOf(rev).Legal(), out.Odd && repo.OddityOf(rev).Oversized()
			if !yield(out) {
				return
			}
		}
	}, true
}

// Diff returns the net ops between two revisions, sorted by path. Revision zero is the empty repo.
func (r Repo) Diff(from, to Rev) ([]Op, bool) {
	h := r.history()
	i, fromKnown := h.opsUpTo(from)
	j, toKnown := h.opsUpTo(to)
	if !fromKnown && from != 0 || !toKnown && to != 0 {
		return nil, false
	}
	var ops []repo.Op
	switch {
	case from == to:
	case from == 0 || to == 0:
		ops = make([]repo.Op, 0, h.base.Len()+max(i, j))
		for key, rev := range h.keys(max(i, j)) {
			ops = append(ops, repo.Op{Key: key, Rev: rev})
		}
	default:
		ops = netOps(h.ops[min(i, j):max(i, j)])
	}
	if to == 0 || j < i {
		invert(ops)
	}
	return describe(h.base, ops), true
}
