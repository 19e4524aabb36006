package sim

import (
	"cmp"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/sim/repo"
	"github.com/larkfeed/atmirror/sim/spare"
	"github.com/larkfeed/atmirror/sim/wire"
)

const (
	chunkBytes       = 64 << 10
	pageBlocks       = 500     // the reference PDS reads this many blocks at a time
	maxIdleExport    = 100_000 // records; a larger repo is given a tree, so that its export streams
	defaultTrickle   = 100     // bytes a second
	maxDeadRecords   = 1_000_000
	deadPerLiveBlock = 5

	// Exports under way hold at most maxExportMemory, however many are asked for. Further ones wait their turn.
	maxExportMemory = 2 << 30
	heldPerRecord   = 1 << 10 // a record's part of an export, with room for its buffer's slack
)

func newBandwidth(bytesPerSecond int64) *rate.Limiter {
	if bytesPerSecond == 0 {
		return nil
	}
	return rate.NewLimiter(rate.Limit(bytesPerSecond), int(max(1, bytesPerSecond/20)))
}

// download is one getRepo being answered.
type download struct {
	*exchange
	net     *Network
	index   int
	account *account // nil for an idle repo
	fault   *fault
	rand    repo.Rand

	commit  []byte
	rev     Rev
	records int
	export  *repo.Export

	tears bool
	seen  int          // how much of account.superseded is in gone
	gone  map[CID]bool // blocks that writes have dropped since the export began

	bandwidth *rate.Limiter
	chunk     []byte
	core      spare.Core // held while it is being made, and not while it is being sent
}

var chunks = sync.Pool{New: func() any { return new([2 * chunkBytes]byte) }}

func (h *Host) getRepo(x *exchange, index int) {
	n := h.net
	since, ok := wire.ParseTID(x.param("since"))
	if !ok {
		x.fail(http.StatusBadRequest, "InvalidRequest", "since must be a TID")
		return
	}
	if index < 0 {
		x.notFound()
		return
	}
	x.line.since = since != 0
	redirected := x.param("redirected") != ""
	if redirected {
		h = n.hosts[n.standing(index).host]
	}
	if n.world.Base(index).Len() > maxIdleExport {
		n.account(index)
	}
	d := &download{exchange: x, net: n, index: index, account: n.existing(index), bandwidth: h.bandwidth}
	d.rand = repo.NewRand(n.cfg.Seed, saltExport, uint64(h.Index), uint64(x.slot))
	if s, ok := h.find(x, index); !ok || !x.active(s) {
		return
	}
	if !redirected {
		d.chooseFault(h)
	}
	switch d.fault.name() {
	case "export-501":
		x.fail(http.StatusNotImplemented, "MethodNotImplemented", "Method Not Implemented")
		return
	case "export-redirect":
		other := n.hosts[(h.Index+1)%len(n.hosts)]
		http.Redirect(x, x.request, other.URL+x.request.URL.RequestURI()+"&redirected=1", http.StatusMovedPermanently)
		return
	case "export-trickle", "host-trickle":
		d.bandwidth = newBandwidth(cmp.Or(d.fault.Bandwidth, defaultTrickle))
	case "export-cut", "export-cut-between", "export-hang", "export-stale":
		since = 0 // some hosts ignore it; here that makes sure of something to spoil
	}
	if a := d.account; a != nil && a.armed.of("resync-race") != nil {
		since = 0 // The race needs a download that lasts.
	}
	memory := int64(2 * chunkBytes)
	if d.account == nil { // Its export is made whole before it is sent.
		memory += heldPerRecord * int64(n.world.Base(index).Len())
	}
	freeWorker, wanted := h.awaitWorker(), x.request.Context()
	defer freeWorker()
	build := h.BuildTime(n.Repo(index))
	if d.fault.name() == "export-slow" {
		build += cmp.Or(d.fault.Delay, defaultSlowStart).D()
	}
	if build > 0 {
		wanted = n.ctx // The host does not notice that a client has left.
	}
	if n.exportMemory.Acquire(wanted, memory) != nil {
		return
	}
	defer n.exportMemory.Release(memory)
	d.core.Take()
	defer d.core.Give()
	d.snapshot(h)
	defer d.stopWatching()
	exporting := &n.Repo(index).downloads().exporting
	exporting.Add(1)
	defer exporting.Add(-1)
	x.update()
	d.notify("export-begin", "resync-race")
	if build > 0 {
		d.core.Give()
		syncx.Sleep(n.ctx, build)
		d.core.Take()
	}
	if freeWorker(); build == 0 || x.request.Context().Err() == nil {
		d.send(since)
	}
}

func (d *download) chooseFault(h *Host) {
	if a := d.account; a != nil {
		d.fault = a.armed.find(func(f *fault) bool { return f.kind.shared == exports || f.Kind == "export-stale" })
		if d.fault != nil && d.fault.For == 0 {
			a.armed.remove(d.fault)
		}
	}
	if d.fault == nil {
		d.fault = cmp.Or(h.faults.of("host-trickle"), d.net.ambient.draw(exports, h.Index, &d.rand))
	}
	if d.fault.name() == "export-tear" {
		d.account = d.net.account(d.index)
	}
	if d.fault != nil {
		d.fault.fire(d.index)
		d.line.spoiled = d.fault.Kind != "export-slow"
	}
}

// notify fires the faults that were waiting for this moment of the repo's export.
func (d *download) notify(kinds ...string) {
	if a := d.net.existing(d.index); a != nil {
		for f := a.armed.of(kinds...); f != nil; f = a.armed.of(kinds...) {
			a.armed.remove(f)
			f.fire(d.index)
		}
	}
}

// snapshot fixes the revision to export: the present one.
func (d *download) snapshot(h *Host) {
	defer func() { d.line.rev = d.rev }()
	a := d.account
	if a == nil {
		base := d.net.world.Base(d.index)
		d.export, d.rev, d.records = base.Export(), base.Rev(), base.Len()
		d.commit = d.net.baseCommit(d.index, d.export.Root())
		return
	}
	a.lock()
	defer a.mu.Unlock()
	head := a.keepHead()
	switch forced := d.fault.name() == "export-tear"; {
	case d.fault.name() == "export-stale":
		head = a.stale
	case a.host != h.Index:
		head = a.former.head
	case h.Group.Tear || forced:
		d.tears, d.seen, d.gone = true, len(a.superseded), map[CID]bool{}
		a.tearing++
		if forced && a.writable() {
			// A write lands between the reading of the root and of the first page.
			d.net.commitAs(a, time.Now(), "", planDelete)
			d.noteSupersededLocked()
		}
	}
	d.export, d.commit, d.rev, d.records = head.tree.Export(), head.block, head.rev, head.tree.Len()
}

func (d *download) noteSupersededLocked() {
	for _, cid := range d.account.superseded[d.seen:] {
		d.gone[cid] = true
	}
	d.seen = len(d.account.superseded)
}

func (d *download) stopWatching() {
	if a := d.account; d.tears {
		a.locked(func() {
			if a.tearing--; a.tearing == 0 {
				a.superseded = nil
			}
		})
	}
}

func (d *download) send(since Rev) {
	chunk := chunks.Get().(*[2 * chunkBytes]byte)
	defer chunks.Put(chunk)
	defer func() {
		d.net.stats.exports.Add(1)
		d.net.stats.exportBytes.Add(d.line.bytes)
	}()
	d.Header().Set("Content-Type", "application/vnd.ipld.car")
	d.chunk = wire.AppendCARHeader(chunk[:0], wire.Sum(d.commit))

	kind, blocks, records := d.fault.name(), 0, 0
	malformation := d.net.malformation(d.index)
	whole := kind != "export-stale" && malformation == sound
	cut := kind == "export-cut" || kind == "export-cut-between" || kind == "export-hang"
	for block := range d.export.Blocks(d.commit, d.rev, since) {
		if blocks++; cut && blocks > d.records/2+1 {
			d.breakOff(block)
			return
		}
		if d.tears && blocks%pageBlocks == 0 {
			d.account.locked(d.noteSupersededLocked)
		}
		if len(d.gone) > 0 && d.gone[block.CID()] {
			whole, d.line.spoiled = false, true
			continue
		}
		if blocks == 2 { // The first is the commit.
			block.CAR = malformation.spoil(block.CAR)
		}
		d.chunk = append(d.chunk, block.CAR...)
		if kind == "export-dead-blocks" && blocks*deadPerLiveBlock < maxDeadRecords {
			d.addDeadBlocks(block)
		}
		if block.Record {
			records++
		}
		if len(d.chunk) >= chunkBytes {
			if !d.flush(&records) {
				return
			}
			d.core.Take()
		}
	}
	if d.flush(&records) {
		if d.line.whole = whole; since == 0 && kind != "export-stale" && malformation == sound {
			d.noteLoaded()
			d.notify("export-done")
		}
	}
}

func (d *download) noteLoaded() {
	if d.net.Repo(d.index).downloads().loadedAt.CompareAndSwap(0, time.Now().UnixNano()) {
		d.net.stats.loadedRepos.Add(1)
	}
}

// breakOff ends the export early, before or inside a block.
func (d *download) breakOff(next repo.Block) {
	if d.fault.Kind != "export-cut-between" {
		d.chunk = append(d.chunk, next.CAR[:len(next.CAR)/2]...)
	}
	if !d.flush(new(0)) || d.fault.Kind == "export-cut-between" {
		return
	}
	_ = http.NewResponseController(d).Flush()
	if d.fault.Kind == "export-hang" {
		<-d.request.Context().Done()
	}
	panic(http.ErrAbortHandler)
}

// addDeadBlocks repeats a block, and adds records that the tree does not reach.
func (d *download) addDeadBlocks(live repo.Block) {
	d.chunk = append(d.chunk, live.CAR...)
	for range deadPerLiveBlock {
		tid := wire.NewTID(repo.Epoch+int64(d.rand.Intn(int(repo.Span))), 0)
		dead := d.net.world.Base(d.index).Record(nil, repo.NewKey(d.rand.Collection(), tid), tid).Bytes
		d.chunk = wire.AppendCARBlock(d.chunk, new(wire.Sum(dead)), dead)
	}
}

// flush gives the core back, sends the chunk at the pace of the bandwidth, and counts its records.
func (d *download) flush(records *int) bool {
	d.core.Give()
	for rest := d.chunk; len(rest) > 0; {
		size := len(rest)
		if d.bandwidth != nil {
			size = min(size, d.bandwidth.Burst())
			if d.bandwidth.WaitN(d.request.Context(), size) != nil {
				return false
			}
		}
		if _, err := d.Write(rest[:size]); err != nil {
			return false
		}
		if d.bandwidth != nil {
			_ = http.NewResponseController(d).Flush() // a failure shows at the next write
		}
		rest = rest[size:]
	}
	d.line.records += int32(*records)
	d.net.stats.exportRecords.Add(int64(*records))
	d.chunk, *records = d.chunk[:0], 0
	return true
}
