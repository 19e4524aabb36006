package replica

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/memdisk"
	"github.com/larkfeed/atmirror/internal/syncx"
)

var (
	seeds     = flag.Int("seeds", 4, "how many seeds TestFaults runs")
	firstSeed = flag.Uint64("seed", 1, "the first seed of TestFaults")
)

const faultGroups, livePacks = 3, 24

// history is the truth about one group, as clients have come to know it. The group holds a chain:
// each proposal adds a link with a name of its own, and a byte to a counter by a merge.
type history struct {
	t testing.TB

	mu     sync.Mutex
	links  map[int]string // acknowledged or seen
	length int
}

func linkKey(group uint16, n int) []byte {
	return binary.BigEndian.AppendUint32(key(group, "link"), uint32(n))
}

func (h *history) note(n int, name string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if known, ok := h.links[n]; ok && known != name && !h.t.Failed() {
		h.t.Errorf("broken promise: link %d was %q and is now %q", n, known, name)
	}
	h.links[n], h.length = name, max(h.length, n)
}

func (h *history) known() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.length
}

// trial is one seeded run. The seed picks the faults; the Go scheduler still picks the interleaving.
type trial struct {
	*network
	rng       *rand.Rand
	replicas  int
	histories [faultGroups]*history
	copies    map[*machine]*memdisk.Disk
	floors    sync.Map // *node to [faultGroups]int: what was known when it started
	bodies    bool     // each link comes with a pack, which replaces an earlier link's
	resting   atomic.Bool
	names     atomic.Int64
}

// read checks a replica's view, which must have at least atLeast links, and returns how many it has.
func (tr *trial) read(n *node, group uint16, atLeast int, all bool) (length int, ok bool) {
	ok = n.view(group, func(v *pebble.Snapshot) {
		if n.dead.Load() {
			return
		}
		length, _ = strconv.Atoi(get(v, key(group, "length")))
		if count := len(get(v, key(group, "count"))); count != length && !tr.t.Failed() {
			tr.t.Errorf("broken promise: group %d has %d links and counts %d", group, length, count)
		}
		if length < atLeast && !tr.t.Failed() {
			tr.t.Errorf("broken promise: group %d shows %d links after %d were known", group, length, atLeast)
		}
		for i := length; i > 0 && (all || i == length); i-- {
			name := get(v, linkKey(group, i))
			if tr.histories[group].note(i, name); tr.bodies && i > length-livePacks {
				if pack, err := getPack(v, group, i%livePacks); pack != string(packOf(name)) && !tr.t.Failed() {
					tr.t.Errorf("broken promise: link %d of group %d has another pack: %v", i, group, err)
				}
			}
		}
	})
	return length, ok && !n.dead.Load()
}

// write extends the chain for as long as it leads, several links ahead of what is committed.
func (tr *trial) write(n *node, group uint16, l *Lead) {
	length, ok := tr.read(n, group, 0, false)
	if !ok {
		return
	}
	window := make(chan struct{}, 8)
	propose := func() {
		length++
		at, name := length, fmt.Sprint("name ", tr.names.Add(1))
		var b pebble.Batch
		must(b.Set(key(group, "length"), []byte(strconv.Itoa(at)), nil))
		must(b.Set(linkKey(group, at), []byte(name), nil))
		must(b.Merge(key(group, "count"), []byte{1}, nil))
		must(b.Set(key(group, "ballast"), make([]byte, tr.luck.IntN(1<<tr.luck.IntN(15))), nil))
		repr := b.Repr()
		if tr.bodies {
			must(b.Set(packKey(group, at%livePacks), packOf(name), nil))
			if repr = b.Repr(); at%3 != 0 {
				var release func()
				repr, release = sideLoad(l, repr)
				defer release()
			}
		}
		l.Propose(repr, func() {
			if !n.dead.Load() {
				tr.histories[group].note(at, name)
			}
			select {
			case <-window:
			default:
			}
		})
	}
	for syncx.Sleep(l.Context(), testTick/2) {
		if !tr.resting.Load() && len(window) < cap(window) {
			window <- struct{}{}
			propose()
		}
	}
	// A writer that has not noticed its loss goes on proposing, well into the next Lead.
	n.workers.Go(func() {
		for i := 0; i < 20 && syncx.Sleep(n.ctx, testTick); i++ {
			propose()
		}
	})
}

// watch reads from a machine in each way that promises something, until ctx ends.
func (tr *trial) watch(ctx context.Context, m *machine) {
	for ; ctx.Err() == nil; time.Sleep(testTick / 2) {
		n, group := m.up(), uint16(tr.luck.IntN(faultGroups))
		floors, ok := tr.floors.Load(n)
		if !ok {
			continue
		}
		tr.read(n, group, floors.([faultGroups]int)[group], false)
		known := tr.histories[group].known()
		brief, cancel := context.WithTimeout(ctx, 4*testTick)
		if l := n.Lead(group); l != nil && l.Confirm(brief) == nil || l == nil && n.Confirm(brief, group) == nil {
			tr.read(n, group, known, false)
		}
		cancel()
	}
}

func (tr *trial) boot(machines ...*machine) {
	for _, m := range machines {
		tr.bootWith(m)
	}
}

func (tr *trial) bootWith(m *machine, witnesses ...uint64) {
	var floors [faultGroups]int
	for g, h := range tr.histories {
		floors[g] = h.known()
	}
	tr.floors.Store(m.start(witnesses...), floors)
}

func (tr *trial) pick() *machine { return tr.machines[tr.rng.IntN(len(tr.machines))] }

func (tr *trial) group() uint16 { return uint16(tr.rng.IntN(faultGroups)) }

func (tr *trial) crashKind() int { return []int{powerLoss, tornWrite, killed}[tr.rng.IntN(3)] }

// dwell lets up to a few election timeouts pass.
func (tr *trial) dwell() { time.Sleep(time.Duration(tr.rng.IntN(40)) * testTick) }

// settle heals the network and waits until every voter holds all that is known. Disks are rolled back
// or emptied only between two of these: no protocol survives a majority that forgets.
func (tr *trial) settle() {
	tr.heal()
	for group := range uint16(faultGroups) {
		known := tr.histories[group].known()
		tr.eventually("every voter has caught up", func() bool {
			m, _ := tr.leader(group)
			s := m.status(group)
			for _, voter := range tr.voters(s) {
				if length, ok := tr.read(voter.up(), group, 0, false); !ok || length <= known {
					return false
				}
			}
			return !s.Changing
		})
	}
}

func (tr *trial) voters(s Status) []*machine {
	return slices.DeleteFunc(tr.all(), func(m *machine) bool { return m.up() == nil || !slices.Contains(s.Voters, m.up().ID()) })
}

func (tr *trial) highestRun(node uint64) (highest Incarnation) {
	for _, m := range tr.all() {
		if n := m.up(); n != nil && highest.Before(n.Incarnation(node)) {
			highest = n.Incarnation(node)
		}
	}
	return highest
}

func (tr *trial) rollBack(m *machine) {
	crash(killed, m)
	m.fs = tr.copies[m].CrashClone(vfs.CrashCloneCfg{})
	tr.boot(m)
}

// move gives the place of the node old in a group to a machine.
func (tr *trial) move(group uint16, old uint64, to *machine) {
	tr.onLeader(group, func(ctx context.Context, n *node) error {
		if n.ID() == old {
			_ = n.Transfer(ctx, group, 0)
			return ErrNotLeader
		}
		if err := n.AddLearner(ctx, group, to.up().ID()); err != nil {
			return err
		}
		return n.Promote(ctx, group, to.up().ID(), old)
	})
}

var faults = []struct {
	name   string
	inject func(tr *trial)
}{
	{"crash", func(tr *trial) {
		m := tr.pick()
		crash(tr.crashKind(), m)
		tr.dwell()
		tr.boot(m)
	}},
	{"crash all", func(tr *trial) {
		crash(tr.crashKind(), tr.machines...)
		tr.boot(tr.machines...)
	}},
	{"power loss on all", func(tr *trial) {
		tr.settle()
		crash(powerLoss, tr.machines...)
		tr.boot(tr.machines...)
	}},
	{"long outage", func(tr *trial) {
		m := tr.pick()
		crash(tr.crashKind(), m)
		time.Sleep(120 * testTick)
		tr.boot(m)
		time.Sleep(time.Duration(tr.rng.IntN(8)) * testTick) // Likely inside a snapshot.
		crash(tr.crashKind(), m)
		tr.boot(m)
	}},
	{"pause", func(tr *trial) {
		defer tr.pick().up().freeze()()
		tr.dwell()
	}},
	{"isolate", func(tr *trial) { tr.isolate(tr.pick()) }},
	{"one-way cut", func(tr *trial) { tr.sever(tr.pick(), tr.pick(), tr.pick()) }},
	{"loss", func(tr *trial) {
		tr.mu.Lock()
		defer tr.mu.Unlock()
		tr.loss = tr.rng.Float64() / 3
	}},
	{"heal", func(tr *trial) { tr.heal() }},
	{"transfer", func(tr *trial) {
		group, to := tr.group(), tr.pick().up().ID()
		for _, m := range tr.machines {
			_ = m.up().Transfer(context.Background(), group, to)
		}
	}},
	{"resign", func(tr *trial) {
		group := tr.group()
		for _, m := range tr.machines {
			if l := m.up().Lead(group); l != nil {
				l.Resign()
			}
		}
	}},
	{"discard", func(tr *trial) { _ = tr.pick().up().Discard(context.Background(), tr.group()) }},
	{"copy a disk", func(tr *trial) {
		m := tr.pick()
		tr.copies[m] = m.disk(killed)
	}},
	{"old disk", func(tr *trial) {
		tr.settle()
		tr.rollBack(tr.pick())
		tr.dwell()
		tr.settle()
	}},
	{"old disk beside a stale peer", func(tr *trial) {
		tr.settle()
		group := tr.group()
		leader, _ := tr.leader(group)
		rest := others(tr.voters(leader.status(group)), leader)
		for _, stale := range rest[1 : 1+tr.replicas/2] {
			tr.isolate(stale)
		}
		if tr.rng.IntN(2) == 0 { // The copy is of the run whose seal is in the machine.
			tr.copies[rest[0]] = rest[0].disk(killed)
		}
		tr.dwell()
		// Those who know what was just committed go out of reach as the stale ones come back.
		crash(killed, rest[0])
		tr.heal()
		for _, m := range append(rest[1+tr.replicas/2:], leader) {
			tr.isolate(m)
		}
		tr.rollBack(rest[0])
		time.Sleep(40 * testTick)
		tr.settle()
	}},
	{"a copy runs beside its original", func(tr *trial) {
		tr.settle()
		group := tr.group()
		leader, _ := tr.leader(group)
		voters := tr.voters(leader.status(group))
		original := voters[tr.rng.IntN(len(voters))]
		copied := tr.addOn(original.disk(killed), "/node")
		tr.isolate(original)
		tr.boot(copied)
		tr.dwell()
		// Each gets half of the other voters, and so a quorum.
		rest := others(voters, original)
		left, right := append([]*machine{original}, rest[:len(rest)/2]...), append(rest[len(rest)/2:], copied)
		tr.heal()
		for _, m := range left {
			tr.sever(m, right...)
		}
		for _, m := range right {
			tr.sever(m, left...)
		}
		time.Sleep(60 * testTick)
		crash(killed, original, copied)
		tr.mu.Lock()
		tr.machines = tr.machines[:len(tr.machines)-1]
		tr.mu.Unlock()
		tr.boot(original)
		tr.settle()
	}},
	{"an empty disk joins", func(tr *trial) {
		tr.settle()
		m := tr.pick()
		old := m.up().ID()
		crash(killed, m)
		m.fs = memdisk.New()
		tr.boot(m)
		tr.copies[m] = m.disk(killed)
		for group := range uint16(faultGroups) {
			if leader, _ := tr.leader(group); slices.Contains(leader.status(group).Voters, old) {
				tr.move(group, old, m)
			}
		}
		tr.settle()
	}},
	{"an empty disk takes a seat", func(tr *trial) {
		tr.settle()
		m := tr.pick()
		m.wipe()
		tr.boot(m)
		tr.dwell()
		tr.settle()
	}},
	{"a restart and a wipe overlap", func(tr *trial) {
		tr.settle()
		wiped := tr.pick()
		restarted := others(tr.machines, wiped)[tr.rng.IntN(len(tr.machines)-1)]
		wiped.wipe()
		for range 1 + tr.rng.IntN(3) {
			crash(killed, restarted)
			tr.boot(restarted)
			time.Sleep(time.Duration(tr.rng.IntN(3)) * testTick)
		}
		tr.boot(wiped)
		tr.settle()
	}},
	{"a machine goes back with its seal", func(tr *trial) {
		tr.settle()
		group := tr.group()
		leader, _ := tr.leader(group)
		rest := others(tr.voters(leader.status(group)), leader)
		m, id := rest[0], rest[0].up().ID()
		for _, stale := range rest[1 : 1+tr.replicas/2] {
			tr.isolate(stale)
		}
		tr.dwell()
		crash(killed, m)
		disk, memory := m.disk(killed), m.remembered()
		tr.boot(m)
		tr.dwell()
		crash(killed, m)
		tr.heal()
		for _, witness := range append(rest[1+tr.replicas/2:], leader) {
			tr.isolate(witness)
		}
		m.fs, m.memory = disk, memory
		forgotten := tr.highestRun(id)
		tr.boot(m)
		time.Sleep(40 * testTick)
		// If the forgotten run never took part, this one may have been vouched for, and is shut out when it hears of that one.
		tr.heal()
		tr.eventually("it knows of the run that it forgot", func() bool { return !m.up().Incarnation(id).Before(forgotten) })
		if m.up().roster.outdated.Load() {
			tr.t.Log("the machine that went back is shut out, and starts again")
			crash(killed, m)
			tr.boot(m)
		}
		tr.settle()
	}},
	{"move a replica", func(tr *trial) {
		tr.settle()
		group := tr.group()
		leader, _ := tr.leader(group)
		voters := tr.voters(leader.status(group))
		from := voters[tr.rng.IntN(len(voters))]
		spare := slices.DeleteFunc(tr.all(), func(m *machine) bool { return slices.Contains(voters, m) })[0]
		tr.move(group, from.up().ID(), spare)
		tr.settle()
		must(from.up().Drop(group))
	}},
}

// TestFaults checks that whatever happens, nothing acknowledged or seen is lost, merges count once,
// barriers and restarted replicas never show the past, and the groups recover.
func TestFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+uint64(*seeds); seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runTrial(t, seed, false)
		})
	}
}

// TestFaultsWithBodies has most entries side-loaded, and files deleted as soon as nothing pins them.
func TestFaultsWithBodies(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+uint64(*seeds); seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runTrial(t, seed, true)
		})
	}
}

func newTrial(t *testing.T, seed uint64) *trial {
	tr := &trial{network: newNetwork(t), rng: rand.New(rand.NewPCG(seed, 0)), copies: map[*machine]*memdisk.Disk{}}
	tr.onLead, tr.seals = tr.write, true
	tr.refuses.Store(seed%2 == 0)
	for g := range tr.histories {
		tr.histories[g] = &history{t: t, links: map[int]string{}}
	}
	return tr
}

// watchAll reads from every machine until stop is called.
func (tr *trial) watchAll() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var watchers sync.WaitGroup
	for _, m := range tr.machines {
		watchers.Go(func() { tr.watch(ctx, m) })
	}
	return func() {
		cancel()
		watchers.Wait()
	}
}

// readWhole checks every link on every voter of a group.
func (tr *trial) readWhole(group uint16) {
	leader, _ := tr.leader(group)
	for _, m := range tr.voters(leader.status(group)) {
		tr.eventually("the replica can be read whole", func() bool {
			known := tr.histories[group].known()
			brief, cancel := context.WithTimeout(context.Background(), time.Second)
			defer cancel()
			if m.up().Confirm(brief, group) != nil {
				return false
			}
			_, ok := tr.read(m.up(), group, known, true)
			return ok
		})
	}
}

func runTrial(t *testing.T, seed uint64, bodies bool) {
	tr := newTrial(t, seed)
	tr.bodies, tr.collects = bodies, bodies
	tr.replicas = []int{3, 3, 3, 5}[tr.rng.IntN(4)]
	logBytes := int64(256<<10) << tr.rng.IntN(4)
	tr.configure = func(cfg *Config) { cfg.LogBytes = logBytes }
	for range tr.replicas + 1 {
		tr.boot(tr.addOn(memdisk.New(), "/node"))
	}
	found(t, faultGroups, tr.machines[:tr.replicas]...)
	for _, m := range tr.machines {
		tr.copies[m] = m.disk(killed)
	}
	defer tr.watchAll()()
	tr.settle()

	var injected []string
	defer func() { t.Logf("%d replicas; faults: %q", tr.replicas, injected) }()
	for range 12 {
		fault := faults[tr.rng.IntN(len(faults))]
		injected = append(injected, fault.name)
		fault.inject(tr)
		tr.dwell()
	}

	tr.settle()
	tr.resting.Store(true)
	links := 0
	for group := range uint16(faultGroups) {
		tr.readWhole(group)
		links += tr.histories[group].known()
	}
	t.Logf("%d links", links)
	for _, m := range tr.all() {
		if n := m.up().damage.Load(); n > 0 {
			t.Errorf("%d reads of sound files have failed", n)
		}
	}
}
