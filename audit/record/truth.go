package record

import (
	"runtime"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/sim"
)

// One post or account in this many, by hash, has its final counts checked.
const subjectOneIn = 32

var subjectCounts = map[string]string{"app.bsky.feed.like": "likes ", "app.bsky.feed.repost": "reposts ", "app.bsky.graph.follow": "followers "}

// writeTruth copies the network's history into the record. The traffic and the clients have ended.
func (r *recorder) writeTruth() {
	asked := map[Path]bool{}
	for _, read := range r.rec.Reads {
		if read.Path != "" {
			asked[Path{read.Repo, read.Path}] = true
		}
	}
	r.rec.Repos = make([]Repo, r.net.NumRepos())
	r.rec.Paths, r.rec.Totals = map[Path][]Version{}, map[string]int64{}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range r.rec.Repos {
		group.Go(func() error {
			repo := r.net.Repo(i)
			paths, totals := map[Path][]Version{}, r.finalTotals(repo)
			r.rec.Repos[i] = history(repo, asked, paths)
			if order := r.orders[i]; order != nil {
				r.rec.Repos[i].obey(order)
			}
			r.note(func(rec *Record) {
				for path, versions := range paths {
					rec.Paths[path] = versions
				}
				for key, n := range totals {
					rec.Totals[key] += n
				}
			})
			return nil
		})
	}
	group.Wait() //nolint:errcheck // none fails

	// The host that an account has left lists it as deactivated, and a listing hides at once.
	for _, report := range r.net.Faults() {
		if report.Fault.Kind == "migrate" && report.Fired > 0 {
			events := r.net.Repo(report.Repos[0]).History(0)
			left := events[slices.IndexFunc(events, func(e sim.Event) bool { return e.Kind == sim.EventIdentity })]
			at := Time(left.At.UnixNano())
			r.rec.Repos[report.Repos[0]].Hidden = Span{at, at, sim.StatusDeactivated}
		}
	}
}

// history returns a repo's revisions, and adds to paths the versions of those that were asked for.
func history(repo sim.Repo, asked map[Path]bool, paths map[Path][]Version) Repo {
	var state Revision
	move := func(path, cid string, by int32) Digest {
		collection, _, _ := strings.Cut(path, "/")
		if i := slices.Index(Collections[:], collection); i >= 0 && cid != "" {
			state.Counts[i] += by
		}
		digest := DigestOf(path, cid)
		state.Digest += Digest(by) * digest
		if inFilter(path) {
			state.Part += Digest(by) * digest
		}
		return digest
	}
	put := func(path, cid string) {
		digest := move(path, cid, 1)
		if key := (Path{int32(repo.Index), path}); asked[key] {
			paths[key] = append(paths[key], Version{state.Rev, digest})
		}
	}

	state.Rev, _ = repo.Base()
	records, _ := repo.Records(state.Rev)
	for record := range records {
		put(string(record.Path), record.CID.String())
	}
	truth := Repo{DID: repo.DID(), Revs: []Revision{state}}
	if at := repo.LoadedAt(); !at.IsZero() {
		truth.Exported = Time(at.UnixNano())
	}
	for _, event := range repo.History(0) {
		at := Time(event.At.UnixNano())
		if event.Kind != sim.EventCommit && event.Kind != sim.EventSync {
			truth.act(event, at)
			continue
		}
		state.Rev, state.At, state.Damaged = event.Rev, at, event.Damage != "" || event.Kind == sim.EventSync
		for _, op := range event.Ops {
			move(op.Path, cidText(op.Prev), -1)
			put(op.Path, cidText(op.CID))
		}
		truth.Revs = append(truth.Revs, state)
	}
	return truth
}

// act adds an event that makes no revision. A deleted account never returns in this network.
func (r *Repo) act(event sim.Event, at Time) {
	r.Acted = true
	switch {
	case event.Kind == sim.EventIdentity:
	case event.Kind == sim.EventRumor:
		r.Hidden = Span{at, at, event.Status}
	case event.Status == sim.StatusActive:
		r.Hidden.To = at
	default:
		r.Hidden = Span{at, Never, event.Status}
		if event.Status == sim.StatusDeleted {
			r.Revs = append(r.Revs, Revision{Rev: Gone, At: at, Damaged: true})
		}
	}
}

// finalRev returns the revision at which a mirror must end, which is none for a deleted or excluded account.
func (r *recorder) finalRev(repo sim.Repo) sim.Rev {
	if state := repo.State(); state.Status != sim.StatusDeleted && !r.excluded(repo.Index) {
		return state.Rev
	}
	return 0
}

// finalPart returns the digest of the records in the filter at that revision.
func (r *recorder) finalPart(repo sim.Repo) (part Digest) {
	if rev := r.finalRev(repo); rev != 0 {
		records, _ := repo.Records(rev)
		for record := range records {
			if path := string(record.Path); inFilter(path) {
				part += DigestOf(path, record.CID.String())
			}
		}
	}
	return part
}

func cidText(cid sim.CID) string {
	if cid.IsZero() {
		return ""
	}
	return cid.String()
}

// finalTotals returns what a repo adds to the counts at the end. A subject that it named only at the start is there with zero.
func (r *recorder) finalTotals(repo sim.Repo) map[string]int64 {
	totals := map[string]int64{}
	add := func(rev sim.Rev, n int64) {
		records, _ := repo.Records(rev)
		for record := range records {
			totals["records "+record.Collection] += n
			if what, ok := subjectCounts[record.Collection]; ok && xxhash.Sum64(record.Subject)%subjectOneIn == 0 {
				key := what + string(record.Subject)
				totals[key] = max(totals[key], n) // An account counts once.
			}
		}
	}
	last := r.finalRev(repo)
	if first, _ := repo.Base(); first != last {
		add(first, 0)
	}
	if last != 0 {
		add(last, 1)
	}
	return totals
}

func (r *recorder) writeLogs() {
	add := func(name string, limits sim.Limits, requests []sim.Request) {
		r.rec.Servers = append(r.rec.Servers, Server{Name: name, Limit: limits.Limit, Window: limits.Window.D(), Requests: requests})
	}
	for _, host := range r.net.Hosts() {
		add(host.URL, host.LimitHistory()[0].Limits, host.Requests())
	}
	if r.cfg.HostLimit > 0 {
		r.rec.Servers[1].OperatorLimit = r.cfg.HostLimit
	}
	add("the directory", r.cfg.Network.Directory.Limits, r.net.DirectoryRequests())
	r.rec.Stats, r.rec.Faults = r.net.Stats(), map[string]int64{}
	for _, action := range actions {
		r.rec.Faults[action.kind] += 0
	}
	for _, report := range r.net.Faults() {
		if report.Fault.Kind != "limits" {
			r.rec.Faults[report.Fault.Kind] += report.Fired
		}
	}
}
