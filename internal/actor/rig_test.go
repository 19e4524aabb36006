package actor

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/verify"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

// version is a repo as its host had it at one revision.
type version struct {
	head    verify.Commit
	records map[string]atp.CID
}

// account is the truth: one repo, its DID document and its host.
type account struct {
	repo     *verifytest.Repo
	id       Identity
	status   string
	versions []version
	written  int
}

func (a *account) head() version { return a.versions[len(a.versions)-1] }

func (a *account) note() {
	v := version{a.repo.Head(), map[string]atp.CID{}}
	for _, e := range a.repo.Entries() {
		v.records[e.Path] = e.CID
	}
	a.versions = append(a.versions, v)
}

// next is a create, update or delete at one of a few paths.
func (a *account) next() verifytest.Write {
	a.written++
	path := fmt.Sprintf("app.test.note/%d", a.written*7%11)
	if a.written%3 == 0 && !a.head().records[path].IsZero() {
		return verifytest.Delete(path)
	}
	return verifytest.Put(path, map[string]any{"n": a.written})
}

func (a *account) commit() *verifytest.Commit {
	defer a.note()
	return a.repo.Commit(a.next())
}

// forgery follows the head in every way but its signature.
func (a *account) forgery() []byte {
	c := a.repo.Clone().Commit(verifytest.Put("app.test.note/forged", map[string]any{"n": a.written}))
	c.Block = bytes.Clone(c.Block)
	c.Block[bytes.Index(c.Block, []byte("csigX@"))+10] ^= 1
	c.CID = atp.SumCID(atp.CodecCBOR, c.Block)
	c.Blocks[c.CID] = c.Block
	return c.Frame(1)
}

func (a *account) rotate() {
	a.repo.Rotate()
	a.id.Key = a.repo.Key()
	a.note()
}

// claim is what a host says. One that the account has left calls it deactivated.
func (a *account) claim(host string) Claim {
	if host != a.id.Host {
		return Claim{Status: Deactivated}
	}
	return Claim{Active: a.status == "", Status: a.status, Rev: a.head().head.Rev, Head: a.head().head.CID.Short()}
}

type waiting struct {
	rev   atp.Rev
	frame []byte
	from  Stored
}

// rig does a shard's duties for one repo, and checks all that an app would be
// given. Each request is answered as of its start, and ends when the test says.
type rig struct {
	Repo
	t     *testing.T
	w     World
	truth *account
	inbox []waiting

	lookup, request func(failed bool) // in flight
	// export, if set, is served in place of the head, and document in place of the DID's.
	export   *version
	document *Identity
	logUpTo  func(Identity) (log []Operation, failed bool) // as the replica that gave a document has it
	exports  func(Operation) ExportWord
	onAnswer func(Identity) // if set, hears each document that the repo takes

	exportUp  bool           // it is seen to be at its end, although it may lag
	elsewhere *verify.Commit // if set, the head at every host but the account's

	shown   version // to the apps
	hidden  bool
	changes []string
	fetches int
	lookups int
}

var errDown = errors.New("it is down")

func noLog(Identity) ([]Operation, bool)      { return nil, false }
func failingLog(Identity) ([]Operation, bool) { return nil, true }

// newRig returns a rig that has not heard of an account with one commit.
func newRig(t *testing.T) *rig {
	a := &account{repo: verifytest.NewRepo(verifytest.DID(1))}
	a.id = Identity{Key: a.repo.Key(), Host: "https://one.test", Handle: "one.test"}
	a.commit()
	return &rig{
		Repo: Repo{DID: a.repo.DID, State: State{Class: Backfill}}, t: t, truth: a, w: World{Now: At(time.Date(2025, 6, 1, 0, 0, 0, 0, time.UTC))},
		logUpTo: noLog, exports: func(Operation) ExportWord { return ExportUnknown },
	}
}

// loadedRig returns one that is in step, with nothing on record.
func loadedRig(t *testing.T) *rig {
	g := newRig(t)
	g.list()
	g.run(time.Minute)
	g.inStep()
	g.changes, g.fetches, g.lookups = nil, 0, 0
	return g
}

// do runs one message of the queue, and then what the state calls for.
func (g *rig) do(step func()) {
	before := g.State
	step()
	g.AwaitKey(g.w)
	for spins := 0; ; spins++ {
		require.Less(g.t, spins, 10, "Next never says Idle: %+v", g.State)
		g.Settle(g.w)
		task := g.Next(g.w)
		if task == Idle {
			break
		}
		g.perform(task)
	}
	if g.ID == 0 && g.State != before {
		g.ID = 1
	}
	require.GreaterOrEqual(g.t, g.Rev, before.Rev)
	require.EqualValues(g.t, len(g.inbox), g.Inbox)
	require.False(g.t, g.HasWorkInHand() && !g.LookingUp && !g.Fetching && !g.Frozen, "work is due that Next does not ask for: %+v", g.State)
	if g.Loaded() && !g.Parked() {
		require.Equal(g.t, g.hidden, !g.Active(), "the apps have the wrong status")
	}
	if g.Settled() {
		trial, later, row := g.Repo, g.w, Claim{Active: true, Rev: g.Rev}
		if later.Now = later.Now.Add(time.Hour); row.Rev == 0 {
			row.Rev = g.truth.claim(g.Host).Rev
		}
		trial.Listed(later, g.Host, row)
		require.Equal(g.t, g.State, trial.State, "a sweep would have skipped a row that matters")
	}
}

func (g *rig) perform(task Task) {
	switch task {
	case Lookup:
		g.lookup = g.resolve(func(err error) {
			if g.lookup = nil; err != nil {
				g.LookupFailed(g.w, err)
			}
		})
	case TellStatus:
		g.TellStatus, g.hidden = false, !g.Active()
		g.Told("")
		g.changes = append(g.changes, cmp.Or(g.Status, "active"))
	case TellIdentity:
		g.TellIdentity = false
		g.changes = append(g.changes, "identity")
	case Purge:
		g.shown, g.inbox, g.Inbox, g.InboxBytes = version{}, nil, 0, 0
		g.changes = append(g.changes, "purge")
		g.Purged()
	case ReviewInbox:
		g.review()
	case Replay:
		g.Replayed(g.w.LastApp, "")
	}
}

func (g *rig) resolve(then func(error)) func(failed bool) {
	asked, id := g.BeginLookup(), *cmp.Or(g.document, &g.truth.id)
	a := Answer{Identity: id, Began: g.w.Now}
	if a.Log, a.LogFailed = g.logUpTo(id); len(a.Log) > 0 {
		a.Identity = a.Log[len(a.Log)-1].Identity
	}
	if op, sought := g.SoughtInExport(g.w, &a); sought {
		a.Export = g.exports(op)
	}
	if host := g.Witness(g.w, &a); host != "" {
		if a.Head = g.elsewhere; host == g.truth.id.Host {
			a.Head = new(g.truth.head().head)
		}
		a.Refused = a.Head == nil
	}
	g.lookups++
	return func(failed bool) {
		if g.LookingUp = false; failed {
			then(errDown)
			return
		}
		if g.onAnswer != nil && asked > g.Answered {
			g.onAnswer(a.Identity)
		}
		then(g.Resolved(g.w, asked, a))
	}
}

// deliver passes frames of the stream.
func (g *rig) deliver(frames ...[]byte) {
	for _, frame := range frames {
		ev, err := verify.ParseEvent(frame)
		require.NoError(g.t, err)
		g.do(func() {
			switch ev.Kind {
			case verify.KindIdentity:
				g.AnnouncedOn(g.w, Time(ev.Date))
			case verify.KindAccount:
				g.Account(g.w, Claim{Active: ev.Active, Status: ev.Status})
			default:
				outcome := g.offer(ev, nil)
				stored := slices.ContainsFunc(g.inbox, func(w waiting) bool { return bytes.Equal(w.frame, frame) })
				if (outcome == Wait || outcome == Gap) && !stored && g.Buffer(g.w, ev, len(frame)) {
					g.inbox = append(g.inbox, waiting{ev.Rev, frame, Stored{g.Asked}})
					slices.SortStableFunc(g.inbox, func(a, b waiting) int { return cmp.Compare(a.rev, b.rev) })
				}
			}
		})
	}
}

func (g *rig) offer(ev *verify.Event, from *Stored) Outcome {
	v := g.Judge(g.w, ev, from)
	if v.Outcome == Apply {
		records := map[string]atp.CID{}
		maps.Copy(records, g.shown.records)
		for _, op := range v.Ops {
			require.Equal(g.t, records[op.Path], op.Prev)
			if records[op.Path] = op.CID; op.CID.IsZero() {
				delete(records, op.Path)
			}
		}
		if ev.Since != 0 {
			require.Equal(g.t, g.shown.head.Rev, ev.Since, "a commit was skipped")
		}
		g.show("commit", version{v.Commit, records})
		g.Applied(g.w, v.Commit)
	}
	return v.Outcome
}

func (g *rig) show(kind string, v version) {
	i := slices.IndexFunc(g.truth.versions, func(truth version) bool { return truth.head.CID == v.head.CID })
	require.GreaterOrEqual(g.t, i, 0, "the host never made this commit")
	require.Equal(g.t, g.truth.versions[i].records, v.records)
	require.Greater(g.t, v.head.Rev, g.shown.head.Rev)
	require.True(g.t, g.Active() && !g.Frozen)
	g.shown, g.hidden, g.changes = v, false, append(g.changes, fmt.Sprintf("%s %d", kind, i))
}

func (g *rig) review() {
	var gap atp.Rev
	for i := 0; i < len(g.inbox) && (gap <= g.Rev || g.inbox[i].rev <= gap); {
		row := g.inbox[i]
		ev, _ := verify.ParseEvent(row.frame)
		switch g.offer(ev, &row.from) {
		case Gap:
			gap, i = ev.Rev, i+1
		case Wait:
			i++
		default:
			g.Unbuffer(len(row.frame))
			g.inbox = slices.Delete(g.inbox, i, i+1)
		}
	}
	g.Reviewed(g.w)
}

// list passes the row of the account's own host, if it has one.
func (g *rig) list() {
	g.do(func() {
		if host := g.truth.id.Host; g.truth.status != Deleted {
			g.Listed(g.w, host, g.truth.claim(host))
		} else if host == g.Host {
			g.Vanished()
		}
	})
}

// begin starts the request that the repo wants, and reports whether there is one in flight.
func (g *rig) begin() bool {
	// A keyless repo gets its lookup too, in its turn at the directory.
	if _, wanted := g.Wanted(); !wanted || g.request != nil {
		return g.request != nil
	}
	claim, epoch := g.truth.claim(g.Host), g.Epoch
	g.do(func() {
		switch request := g.Decide(g.w).Request; {
		case request == Resolve && (g.LookingUp || g.AwaitsVouching(g.w)):
		case request == Resolve:
			g.request = g.resolve(func(err error) {
				if err != nil && g.Check && g.CheckAt == 0 {
					g.CheckFailed(g.w, err)
				} else if err != nil {
					g.FetchFailed(g.w, err, true)
				}
			})
		case request == AskHost:
			g.request = func(failed bool) {
				if g.Epoch == epoch && !failed {
					g.consult(&claim)
				}
				if g.Epoch == epoch && failed {
					g.CheckFailed(g.w, errDown)
				} else if g.Epoch == epoch && claim.Active && g.RefusalIsOld(g.w, claim.Rev) {
					g.Decided(g.w, claim, ByExport)
				} else if g.Epoch == epoch {
					g.Decided(g.w, claim, ByHost)
				}
			}
		default:
			g.request = g.fetch(claim)
		}
	})
	return g.request != nil
}

// refresh is a lookup that a job makes, beside any other.
func (g *rig) refresh() {
	looking := g.LookingUp
	g.resolve(func(error) { g.LookingUp = looking })(false)
}

// consult asks those whom a job asks before it passes the host's word on.
func (g *rig) consult(c *Claim) {
	c.Deleted = g.MayBeArriving() && g.truth.status == Deleted
	if c.Active {
		g.NoRelayObjects(g.w)
	} else if c.Status == Deleted && g.Loaded() && (c.Deleted || g.DenialMatters(g.w)) {
		g.refresh()
	}
}

func (g *rig) fetch(claim Claim) func(bool) {
	attempt, head := g.BeginFetch(), g.truth.head()
	export := *cmp.Or(g.export, &head)
	g.fetches++
	return func(failed bool) {
		defer g.EndFetch()
		g.Resigned(g.w, export.head)
		err := g.Admit(g.w, attempt, export.head)
		if errors.Is(err, verify.ErrSignature) || errors.Is(err, ErrNoKey) {
			g.refresh()
			err = g.Admit(g.w, attempt, export.head)
		}
		switch {
		case g.Void(attempt):
		case failed:
			g.FetchFailed(g.w, errDown, true)
		case !claim.Active:
			if g.consult(&claim); !g.Void(attempt) {
				g.Decided(g.w, claim, ByExport)
			}
		case err == nil:
			g.Fetched(g.w, attempt, export.head)
			g.Settle(g.w)
			g.show("snapshot", export)
		case errors.Is(err, ErrNotNewer):
			g.NotNewer(g.w, attempt, err)
		default:
			g.FetchFailed(g.w, err, true)
		}
	}
}

// end ends the request in flight, and answer the lookup.
func (g *rig) end(failed bool)    { g.finish(&g.request, failed) }
func (g *rig) answer(failed bool) { g.finish(&g.lookup, failed) }

func (g *rig) finish(inFlight *func(bool), failed bool) {
	if done := *inFlight; done != nil {
		*inFlight = nil
		g.do(func() { done(failed) })
	}
}

// pass lets time go by, with no request starting or ending.
func (g *rig) pass(d time.Duration) {
	if g.w.Now = g.w.Now.Add(d); g.exportUp {
		g.w.VouchedUntil = g.w.Now
	}
	if at := g.WakeAt(); at != 0 && at <= g.w.Now {
		g.do(func() { g.Wake(g.w) })
	}
}

// run lets time go by while every request succeeds at once.
func (g *rig) run(d time.Duration) {
	for until, busy := g.w.Now.Add(d), 0; ; {
		if g.lookup != nil || g.begin() {
			busy++
			require.Less(g.t, busy, 20, "requests follow each other with no wait: %+v", g.State)
			g.answer(false)
			g.end(false)
			continue
		}
		if g.w.Now >= until {
			return
		}
		next := min(until, max(cmp.Or(g.WakeAt(), until), g.w.Now))
		g.pass(time.Duration(next-g.w.Now) * time.Millisecond)
		busy = 0
	}
}

// sweep is run with a listing each minute.
func (g *rig) sweep(minutes int) {
	for range minutes {
		g.list()
		g.run(time.Minute)
	}
}

// failOver leaves only what is stored.
func (g *rig) failOver() {
	g.Repo, g.lookup, g.request = Repo{State: g.State, DID: g.DID}, nil, nil
	if g.HasWorkInHand() {
		g.do(func() { g.Wake(g.w) })
	}
}

func (g *rig) inStep() {
	g.t.Helper()
	require.Equal(g.t, g.truth.status == "", g.Served(), "%+v", g.State)
	switch g.truth.status {
	case "":
		require.Equal(g.t, g.truth.head().head.Rev, g.Rev, "%+v", g.State)
		require.Equal(g.t, g.truth.head().records, g.shown.records)
		require.False(g.t, g.Behind)
		require.Zero(g.t, g.Inbox)
	case Deleted:
		require.False(g.t, g.Loaded())
	}
}

func (g *rig) told(changes ...string) {
	g.t.Helper()
	require.Equal(g.t, changes, g.changes)
	g.changes = nil
}

// frames makes n commits, and delivers none.
func (g *rig) frames(n int) (frames [][]byte) {
	for range n {
		frames = append(frames, g.truth.commit().Frame(1))
	}
	return frames
}

// setStatus changes the account's status, and returns the event.
func (g *rig) setStatus(status string) []byte {
	g.truth.status = status
	return g.truth.repo.AccountFrame(1, status)
}

// readExport has the export reach its end, and stay there.
func (g *rig) readExport() { g.w.DirectoryRead, g.exportUp, g.w.VouchedUntil = true, true, g.w.Now }
