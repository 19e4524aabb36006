package hosts

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/larkfeed/atmirror/internal/hosts/limiter/permit"
	"github.com/larkfeed/atmirror/internal/hosts/sweep"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// The replicated rows. Their values are CBOR.
const (
	epochRow  = "epoch" // counts the shard's owners
	budgetRow = "b/"    // + host: permit.Saved
	relayRow  = "r/"    // + relay: RelayState
	sweepRow  = "s/"    // + host: sweep.Saved; its presence makes the host known
	seedRow   = "m/"    // the same for a seed, which is known only while it is configured
	partRow   = "p/"    // + number/host: one of sweep.Saved.Parts
)

const (
	// MaxHosts is how many hosts a cluster lists on the word of DIDs alone. Each shard takes twice its share.
	MaxHosts = 300_000

	saveInterval = 200 * time.Millisecond
	// Wanted rows are looked for this often, in case a Notify was missed.
	rescanInterval = 2 * time.Minute
	maxSaveBytes   = 512 << 10
)

// owner is the owner of the hosts that hash to one shard.
type owner struct {
	s      *Service
	ctx    context.Context
	shard  ownersShard
	epoch  uint32
	desk   *permit.Desk
	relays map[string]*relay // those of the stream's sources that hash to the shard

	keys func() KeySupply // nil at a deputy

	tasks      syncx.Gate // of its hosts
	relistings sync.Map   // when each was ordered, by its key

	listed atomic.Pointer[time.Time] // until when it is taken to have no first listing

	changedMu sync.Mutex // is taken after a host's
	changed   map[string]bool

	saveMu     syncx.LongMutex
	unsaved    map[string][]byte
	copiedBans map[string][]string // by relay, as the shard has them
	saves      atomic.Uint64       // that have begun
	lastSaved  uint64              // the number of the last that succeeded

	mu    sync.Mutex
	known map[string]*sweep.Host
	// notHosts has the servers that were found to be relays.
	notHosts map[string]bool
	full     bool // has said that hosts take turns
}

// ownersShard is the part of Shard that keeps an owner's state.
type ownersShard interface {
	Confirm(ctx context.Context) error
	Rows(fn func(key string, value []byte)) error
	Save(ctx context.Context, rows map[string][]byte) error
}

func (s *Service) newOwner(ctx context.Context, shard ownersShard, desk *permit.Desk) *owner {
	return &owner{
		s: s, ctx: ctx, shard: shard, desk: desk, relays: map[string]*relay{},
		unsaved: map[string][]byte{}, copiedBans: map[string][]string{}, known: map[string]*sweep.Host{},
	}
}

// Lead blocks until ctx ends, owning the hosts that hash to shard and
// dispatching the shard's wanted repos. It returns once every Work has. It
// returns early, with an error, only if the shard's rows cannot be read or saved.
func (s *Service) Lead(ctx context.Context, id int, shard Shard) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer s.relieveDeputy(id)()
	o := s.newOwner(ctx, shard, s.limiter.NewDesk())
	o.keys = shard.Keys
	for _, name := range s.relays {
		if s.cluster.ShardOf(name) == id {
			o.relays[name] = &relay{o: o, name: name, gap: syncx.NewSignal()}
		}
	}
	defer o.forgetAll()
	if err := o.restore(); err != nil {
		return fmt.Errorf("taking over the hosts of shard %d: %w", id, err)
	}
	s.mu.Lock()
	s.owners[id] = o
	s.mu.Unlock()

	detach := s.dispatcher.Attach(ctx, id, shardJobs{shard, s})
	var wg sync.WaitGroup
	loop := func(interval time.Duration, fn func() error) {
		wg.Go(func() {
			every(ctx, interval, func() {
				if err := fn(); err != nil && ctx.Err() == nil {
					s.log.Warn("cannot keep the hosts' state", "shard", id, "err", err)
				}
			})
		})
	}
	wg.Go(func() { s.limiter.KeepLease(ctx, id, o.desk, shard.Confirm) })
	loop(saveInterval, func() error { return o.save(ctx) })
	loop(rescanInterval, func() error {
		return shard.WantedHosts(func(host string, c Class) { s.Notify(id, host, c) })
	})
	for _, r := range o.relays {
		wg.Go(func() { s.discover(ctx, r) })
		wg.Go(func() { r.readTakedowns(ctx) })
		wg.Go(func() { r.followSignal(ctx) })
	}

	<-ctx.Done()
	s.mu.Lock()
	if s.owners[id] == o {
		delete(s.owners, id)
	}
	s.mu.Unlock()
	detach()
	wg.Wait()
	return nil
}

// every calls fn now and then at each interval, until ctx ends.
func every(ctx context.Context, interval time.Duration, fn func()) {
	for ctx.Err() == nil {
		fn()
		syncx.Sleep(ctx, interval)
	}
}

var rowEncoding, _ = cbor.EncOptions{Time: cbor.TimeUnixMicro}.EncMode()

func encodeRow(v any) []byte {
	data, err := rowEncoding.Marshal(v)
	if err != nil {
		panic(fmt.Sprintf("hosts: cannot encode %T: %v", v, err))
	}
	return data
}

func (o *owner) restore() error {
	listings, rows := newSavedListings(), 0
	err := o.shard.Rows(func(key string, value []byte) {
		rows++
		var err error
		if host, ok := strings.CutPrefix(key, budgetRow); ok {
			var saved permit.Saved
			if err = cbor.Unmarshal(value, &saved); err == nil {
				o.desk.Restore(host, saved)
			}
		} else if name, ok := strings.CutPrefix(key, relayRow); ok {
			err = o.restoreRelay(name, value)
		} else if key == epochRow {
			err = cbor.Unmarshal(value, &o.epoch)
		} else {
			err = listings.read(o, key, value)
		}
		if err != nil {
			o.s.log.Warn("a host's saved state is unreadable and will be learnt again", "row", key, "err", err)
		}
	})
	if err != nil {
		return err
	}
	// No owner grants a permit before it has saved its epoch.
	if o.epoch++; rows == 0 {
		o.desk.First()
	}
	if err := o.shard.Save(o.ctx, map[string][]byte{epochRow: encodeRow(o.epoch)}); err != nil {
		return err
	}
	o.takeOver(listings)
	return nil
}

func (o *owner) hosts() map[string]*sweep.Host {
	o.mu.Lock()
	defer o.mu.Unlock()
	return maps.Clone(o.known)
}

func (o *owner) forgetAll() {
	for _, h := range o.hosts() {
		h.Forget()
	}
	o.tasks.Close()
}

// Go, Outlook and Changed make it a [sweep.Owner].

func (o *owner) Go(fn func(context.Context)) context.CancelCauseFunc {
	ctx, cancel := context.WithCancelCause(o.ctx)
	o.tasks.Go(func() { fn(ctx) })
	return cancel
}

func (o *owner) Outlook(host string, repos int64) sweep.Outlook {
	standing := o.desk.Listed(host, repos)
	return sweep.Outlook{
		Rate: standing.ListRate, Loading: standing.Loading, Down: standing.Down, Paused: standing.Paused,
		Barred: !o.s.mayList(host), Hosts: o.count() * o.s.cluster.Shards(),
		Foretold: o.isForetold(host),
		Once:     host == o.s.cfg.Seed, // It offers only first fetches. Later repos come from their own hosts.
	}
}

func (o *owner) Changed(host string) {
	o.changedMu.Lock()
	defer o.changedMu.Unlock()
	if o.changed == nil {
		o.changed = map[string]bool{}
	}
	o.changed[host] = true
}

func (o *owner) count() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.known)
}

// save replicates whatever has changed. Callers that wait together share one save.
func (o *owner) save(ctx context.Context) error {
	before := o.saves.Load()
	o.saveMu.Lock()
	defer o.saveMu.Unlock()
	if o.lastSaved > before {
		return nil
	}
	number := o.saves.Add(1)
	for host, saved := range o.desk.Unsaved() {
		if o.unsaved[budgetRow+host] = nil; saved != nil {
			o.unsaved[budgetRow+host] = encodeRow(saved)
		}
	}
	o.collectListings()
	o.copyBansLocked()
	for len(o.unsaved) > 0 {
		rows, size := map[string][]byte{}, 0
		for key, value := range o.unsaved {
			rows[key] = value
			if size += len(key) + len(value); size > maxSaveBytes {
				break
			}
		}
		keys := slices.Collect(maps.Keys(rows))
		if err := o.shard.Save(ctx, rows); err != nil {
			return err
		}
		for _, key := range keys {
			delete(o.unsaved, key)
		}
	}
	o.lastSaved = number
	return nil
}

func (s *Service) hostsPerShard() int { return 2 * s.maxHosts / s.cluster.Shards() }

// add makes hosts known, durably. Anybody can name any number of hosts, and nothing tells a true one from the rest
// until a repo of its has been loaded. So in a full table they take turns, and chance decides, since a stranger
// could arrange to win by any order. One that loses its place comes back when it is next announced.
func (o *owner) add(_ context.Context, found []finding) (struct{}, error) {
	o.saveMu.Lock()
	o.mu.Lock()
	added := map[string]bool{}
	for _, f := range found {
		if o.notHosts[f.Name] || o.ctx.Err() != nil {
			continue
		}
		if o.known[f.Name] == nil {
			o.known[f.Name], added[f.Name] = o.s.sweeps.Host(o, f.Name, sweep.Saved{}), true
			o.unsaved[o.listingRow(f.Name)] = encodeRow(sweep.Saved{})
			o.listed.Store(&time.Time{})
		}
		if f.Shard != noShard {
			o.known[f.Name].NamedBy(f.Shard)
		}
		switch f.Tie {
		case held:
			o.known[f.Name].Hold()
		case relayed:
			o.known[f.Name].Relayed()
		}
	}
	if len(added) > 0 && len(o.known) > o.s.hostsPerShard() {
		o.trimLocked(added)
	}
	o.mu.Unlock()
	o.saveMu.Unlock()
	return struct{}{}, cmp.Or(o.ctx.Err(), o.save(o.ctx))
}

// trimLocked keeps the hosts that nothing vouches for within the limit. The barren go first, and then those that were not just added.
func (o *owner) trimLocked(added map[string]bool) {
	var barren, earlier, latest []string
	for name, h := range o.known {
		switch worth := h.Worth(); {
		case worth == sweep.Vouched || name == o.s.cfg.Seed:
		case worth == sweep.Barren:
			barren = append(barren, name)
		case !added[name]:
			earlier = append(earlier, name)
		default:
			latest = append(latest, name)
		}
	}
	for _, names := range [][]string{barren, earlier, latest} {
		rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	}
	weakest := slices.Concat(barren, earlier, latest)
	excess := max(0, len(weakest)-o.s.hostsPerShard())
	for _, name := range weakest[:excess] {
		o.forgetLocked(name)
	}
	if excess > len(barren) && !o.full {
		o.full = true
		o.s.log.Warn("too many hosts: they are listed in turns, unless a relay lists them or they have a loaded repo", "limit", MaxHosts)
	}
}

// force asks for a listing at full speed of one host or, with "", of all. It
// says whether it knew any.
func (o *owner) force(_ context.Context, only string) (found bool, err error) {
	for name, h := range o.hosts() {
		if name != o.s.cfg.Seed && (only == "" || name == only) {
			h.Force(only != "")
			found = found || !h.Status().Polled
		}
	}
	if only == "" {
		for _, r := range o.relays {
			r.noteGap()
		}
	}
	return found, o.save(o.ctx)
}

// Sweep gives one host a listing at full speed. It returns once that is noted.
func (s *Service) Sweep(ctx context.Context, host string) error {
	name, err := s.FullName(host)
	if err != nil {
		return err
	} else if s.cluster.Shards() == 0 {
		return errors.New("this node has not joined its cluster yet")
	}
	found, err := s.force.Call(ctx, s.cluster.ShardOf(name), name)
	if err == nil && (!found || !s.cfg.lists()) {
		err = fmt.Errorf("%w: %s", ErrUnknownHost, name)
	}
	return err
}

// OwnerOf returns the shard that keeps the budget of a URL's host.
func (s *Service) OwnerOf(target string) int { return s.cluster.ShardOf(originOf(target)) }
