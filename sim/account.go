package sim

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/sim/repo"
	"github.com/larkfeed/atmirror/sim/wire"
)

// standing is what servers say about an account. An idle repo's is worked out on demand.
type standing struct {
	rev       Rev
	commit    CID    // zero for an idle repo
	listedRev string // if set, hosts claim this in place of rev
	status    string
	identity
	former       *formerHost
	frozen       int    // the number of faults that keep it from committing
	unverifiable string // the fault for which no mirror can accept rev
}

// identity is what a DID document says.
type identity struct {
	host, keyNumber, handleNumber int
	tombstoned, mldsa             bool
}

// formerHost is what an account left behind when it migrated.
type formerHost struct {
	// disowned is set once a host has called the account inactive or unknown, after this move or an earlier one.
	disowned *atomic.Bool
	host     int
	status   string
	head     head
}

// retiredKey is a former key, with the last version that it signed.
type retiredKey struct {
	key  wire.Key
	head head
}

func (s standing) writable() bool { return s.status == StatusActive && s.frozen == 0 }

// head is one signed version of a repo.
type head struct {
	tree  repo.Tree
	rev   Rev
	block []byte // the commit
}

// account is the state of a repo that something has happened to.
type account struct {
	index     int
	did       string
	base      repo.Base
	downloads downloads // for an account created since the start
	armed     faultSet  // faults that wait for an export

	mu sync.Mutex
	standing
	head        head
	stale       head // what an export-stale fault serves
	key         wire.Key
	retired     *retiredKey // the previous key, if any
	counterRevs bool
	clock       int64 // the microsecond of the last TID made
	highest     Rev   // of all revisions ever made
	muted       *fault
	script      *script // if a remote relay makes its commits
	events      []event
	ops         []repo.Op
	tearing     int   // the number of exports that are watching superseded
	superseded  []CID // blocks that writes have dropped since the first of them began
}

// event is an Event in the form that is kept: a long run makes tens of millions, so it holds no pointer.
type event struct {
	rev, since     Rev
	highest        Rev // the account's at the time: unlike rev it never falls, so it can be searched
	at             int64
	opsEnd         uint32 // its ops follow the previous event's, up to here
	late           uint16 // see noteLate
	kind           EventKind
	status, damage word
}

type labels struct{ status, damage string }

// lock brings an account up to the present, and leaves it locked.
func (a *account) lock() {
	a.mu.Lock()
	a.follow()
	a.seal()
}

func (a *account) locked(fn func()) {
	a.lock()
	defer a.mu.Unlock()
	fn()
}

// p256Every makes one account in a hundred use P-256.
const p256Every = 100

func (n *Network) key(index, number int) wire.Key {
	return wire.NewKey(index%p256Every == 7, n.cfg.Seed, saltKey, uint64(index), uint64(number))
}

// keyOf returns the key that an identity names.
func (n *Network) keyOf(index int, id identity) wire.Key {
	key := n.key(index, id.keyNumber)
	if id.mldsa {
		return key.AsMLDSA()
	}
	return key
}

func (n *Network) plcDID(index int) string {
	return string(n.world.AppendDID(make([]byte, 0, 32), index))
}

// existing returns the state of a repo, or nil if it is idle.
func (n *Network) existing(index int) *account {
	if index < len(n.accounts) {
		return n.accounts[index].Load()
	}
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.created[index-len(n.accounts)]
}

// account returns the state of a repo, building it if need be.
func (n *Network) account(index int) *account {
	if a := n.existing(index); a != nil {
		return a
	}
	a := &account{index: index, did: n.plcDID(index), base: n.world.Base(index), key: n.key(index, 0)}
	a.standing = n.baseStanding(index)
	a.setHead(n.baseHead(index, a.base.BusyTree()))
	n.accounts[index].CompareAndSwap(nil, a)
	return n.accounts[index].Load()
}

// baseStatus is an account's status at the start. A quarter of the inactive ones are taken down.
func (n *Network) baseStatus(index int) string {
	r := repo.NewRand(n.cfg.Seed, saltInactive, uint64(index))
	if r.Float() >= n.cfg.Repos.Inactive || n.isBig(index) || index >= len(n.accounts) {
		return StatusActive
	}
	switch _, hasTraffic := slices.BinarySearch(n.activeSorted, index); {
	case hasTraffic:
		return StatusActive
	case r.Intn(4) == 0:
		return StatusTakendown
	}
	return StatusDeactivated
}

func (n *Network) baseStanding(index int) standing {
	return standing{rev: n.world.Base(index).Rev(), status: n.baseStatus(index), identity: identity{host: n.firstHostOf(index)}}
}

func (n *Network) baseHead(index int, tree repo.Tree) head {
	return head{tree: tree, rev: n.world.Base(index).Rev(), block: n.baseCommit(index, tree.Root())}
}

func (n *Network) baseCommit(index int, root CID) []byte {
	key := n.key(index, 0)
	return key.SignCommit(n.plcDID(index), n.world.Base(index).Rev().String(), root)
}

func (n *Network) standing(index int) (s standing) {
	a := n.existing(index)
	if a == nil {
		return n.baseStanding(index)
	}
	a.locked(func() { s = a.standing })
	return s
}

func (a *account) setHead(h head) {
	a.head, a.rev, a.commit, a.highest = h, h.rev, h.cid(), max(a.highest, h.rev)
	a.listedRev, a.unverifiable = "", ""
}

// record adds to the history. It comes after the change that it tells of, and before the frame.
func (a *account) record(kind EventKind, since Rev, at time.Time, ops []repo.Op, l labels) {
	a.ops = append(a.ops, ops...)
	a.events = append(a.events, event{
		kind: kind, rev: a.rev, since: since, highest: a.highest, at: at.UnixNano(),
		status: wordOf(l.status), damage: wordOf(l.damage), opsEnd: uint32(len(a.ops)),
	})
}

// nextTID returns a TID that is later than any the account has made, and as near to at as that allows.
func (a *account) nextTID(at time.Time) wire.TID {
	a.clock = max(a.clock+1, at.UnixMicro())
	return wire.NewTID(a.clock, a.base.Clock())
}

func (a *account) nextRev(at time.Time) Rev {
	if a.counterRevs {
		return wire.NewTID(a.highest.Micros()+1, 0)
	}
	a.clock = max(a.clock, a.highest.Micros())
	return a.nextTID(at)
}

// keepHead returns the head in a form that later commits leave alone.
func (a *account) keepHead() head {
	a.head.tree.Snapshot()
	return a.head
}

func (h head) cid() CID { return wire.Sum(h.block) }
