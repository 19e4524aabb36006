package layers

import (
	"iter"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// A merge is due when it makes a layer several times as large as its largest input, so each row is written
// again once for each such factor of growth. Layers that have filters cost reads little, so they wait for a wider merge:
//
//   - Those under smallBytes are gathered once they are many, or come to gatherBytes.
//   - The others wait until they are mergeLayers, or come to mergeBytes.
//
// Most stages are small, but most rows come in large ones. A gathering passes over those, and so spares them a merge.
const (
	gatherGrowth = 4.5
	smallBytes   = 512 << 10
	gatherBytes  = 8 << 20
	mergeLayers  = 40
	mergeBytes   = 60 << 20
	// A spare merge needs to grow its largest input only this much.
	spareGrowth = 1.15
	// mostInputs bounds the memory of one merge.
	mostInputs = 96
	// Backfill must wait while a shard has strainedLayers that the index lacks, or mostLayers in all.
	// The latter leaves a crowded shard room for the layers that merges and takings have in hand.
	strainedLayers, mostLayers = 132, 220
	// It also waits at so many unindexed layers of over quickBytes, each of which every count must read.
	strainedLargeLayers = 24
)

// patience is how long layers wait for a merge.
type patience struct {
	growth float64
	// So many small layers are gathered. With crowded layers in a shard, any merge is due.
	gathered, crowded int
}

var (
	// Every count and scan reads each layer of a shard that the index lacks.
	whileRead = patience{growth: 4.5, gathered: 20, crowded: 76}
	// Otherwise only reads that name a repo do, and they go straight to its layers. So rows are merged half as often.
	whileIndexed = patience{growth: 20, gathered: 40, crowded: 116}
)

// RewriteAfter is how long a deleted app row may stay in a layer before all the shard's layers are merged.
const RewriteAfter = 7 * 24 * time.Hour

// urgency is why layers should be merged.
type urgency int

const (
	due     urgency = iota // to bound what reads cost, with few writes
	rewrite                // to take deleted rows off the disk, or rows out of format 1
	spare                  // to save space and make apps' own reads cheaper, with the writes that can be spared
	take                   // into the index
)

// leastMergeBytes is what a merge is taken to cost beside its bytes.
const leastMergeBytes = 512 << 10

// plan is adjacent layers to merge.
type plan struct {
	inputs []Layer
	bytes  int64
	passed map[layerID]bool // any of these among the inputs are left as they are
}

func planOf(inputs []Layer) plan {
	p := plan{inputs: inputs}
	for _, l := range inputs {
		p.bytes += l.bytes
	}
	return p
}

// worth is how many layers it saves for each byte.
func (p plan) worth() float64 { return float64(len(p.inputs)-1) / float64(p.bytes+leastMergeBytes) }

// planner chooses among one shard's layers.
type planner struct {
	layers   []Layer
	covered  int // so many of them are in the index, and no merge joins those with the rest
	busy     map[layerID]bool
	apps     uint64           // appBit of each app that exists
	hidden   map[layerID]bool // while pressed: layers with a dropped app's rows, which their bits may not show
	passable map[layerID]bool // see passableStages
	now      actor.Time
	shards   int
	cuts     cuts
	pressed  bool // an erasure waits for the purges
	stalled  bool // the index can take no layers, so nothing waits for it, and a rewrite may cost the shard its cover
}

func (p *planner) unindexed() int { return len(p.layers) - p.covered }

func (p *planner) indexed() bool { return p.covered > 0 && !p.stalled }

func (p *planner) patience() patience {
	if p.indexed() {
		return whileIndexed
	}
	return whileRead
}

// choose returns a plan of at most room bytes, or one without inputs.
func (p *planner) choose(u urgency, room int64) plan {
	if u == rewrite {
		whole := planOf(p.toRewrite())
		if whole.bytes > room || slices.ContainsFunc(whole.inputs, func(l Layer) bool { return p.busy[l.layerID] }) {
			return plan{}
		}
		return whole
	}
	if p.pressed && len(p.toRewrite()) > 0 && !p.busy[p.layers[0].layerID] {
		return plan{} // The rewrite cannot begin while any of its layers is in another merge.
	}
	layers := p.layers
	if u == spare && p.indexed() {
		layers = layers[:p.covered] // The index is about to take the others.
	}
	var widest, cheapest plan
	if u == due {
		for idle := range p.idleFromEach(layers) {
			if len(idle) > len(widest.inputs) {
				widest = wider(wider(widest, p.gathering(idle, room)), p.growing(idle, room))
			}
		}
		if widest.inputs != nil || len(p.layers)-len(p.busy) < p.patience().crowded {
			return widest
		}
	}
	for idle := range p.idleFromEach(layers) {
		cheapest = cheaper(cheapest, idle, room, u == spare && p.indexed())
	}
	return cheapest
}

// idleFromEach yields, for each layer that may be merged, the most layers that a merge which begins with it may have.
func (p *planner) idleFromEach(layers []Layer) iter.Seq[[]Layer] {
	return func(yield func([]Layer) bool) {
		for idle := 0; len(layers) > 0; layers, idle = layers[1:], max(idle-1, 0) {
			if idle == 0 {
				idle = p.idle(layers)
			}
			if idle > 1 && !yield(layers[:min(idle, mostInputs)]) {
				return
			}
		}
	}
}

func wider(a, b plan) plan {
	if len(b.inputs) > len(a.inputs) {
		return b
	}
	return a
}

// growing returns the widest merge of any layers that is due, and begins with the first of these.
func (p *planner) growing(layers []Layer, room int64) (widest plan) {
	var bytes, largest, large int64
	growth := p.patience().growth
	for i := range layers {
		l := &layers[i]
		if bytes, largest = bytes+l.bytes, max(largest, l.bytes); bytes > room {
			break
		} else if !l.small() {
			large++
		}
		if (large >= mergeLayers || bytes >= mergeBytes) && float64(bytes) >= growth*float64(largest) {
			widest = plan{inputs: layers[:i+1], bytes: bytes}
		}
	}
	return widest
}

// cheaper returns a merge that begins with the first of some layers, if one is worth more than best.
func cheaper(best plan, layers []Layer, room int64, sparesStages bool) plan {
	var bytes, largest int64
	worth := best.worth()
	for i := range layers {
		l := &layers[i]
		// One repo's stage costs no other repo a read, and is no larger than it would be in a merged layer.
		if bytes, largest = bytes+l.bytes, max(largest, l.bytes); bytes > room || sparesStages && l.repo != 0 {
			break
		}
		if this := (plan{inputs: layers[:i+1], bytes: bytes}); i > 0 && this.worth() > worth && (float64(bytes) >= spareGrowth*float64(largest) || bytes <= leastMergeBytes) {
			best, worth = this, this.worth()
		}
	}
	return best
}

func (l *Layer) small() bool { return l.bytes < smallBytes || l.tag == kv.TagOpened }

// gathering returns the widest merge of small layers that is due, and begins with the first of these.
func (p *planner) gathering(layers []Layer, room int64) (widest plan) {
	var count, bytes, largest int64
	gathered := int64(p.patience().gathered)
	for i := range layers {
		l := &layers[i]
		if i > 0 && !l.small() && p.passable[l.layerID] {
			continue
		} else if count, bytes, largest = count+1, bytes+l.bytes, max(largest, l.bytes); !l.small() || bytes > room {
			break
		}
		if (count >= gathered || bytes >= gatherBytes) && float64(bytes) >= gatherGrowth*float64(largest) {
			widest = plan{layers[:i+1], bytes, p.passable}
		}
	}
	return widest
}

// passableStages returns the large stages that may go below the small layers before them. Order matters only among one repo's rows.
func (r *AppRows) passableStages() map[layerID]bool {
	passable := map[layerID]bool{}
	var small []*Layer // since the last layer that no gathering can pass
	for i := range r.list.closed {
		switch l := &r.list.closed[i]; {
		case l.small():
			small = append(small, l)
		case l.repo != 0 && !slices.ContainsFunc(small, func(before *Layer) bool { return r.mayHold(before, l.repo) }):
			passable[l.layerID] = true
		default:
			small = nil
		}
	}
	return passable
}

func (p *planner) strained() bool {
	large := 0
	for _, l := range p.layers[p.covered:] {
		if l.bytes > quickBytes {
			large++
		}
	}
	return p.unindexed() >= strainedLayers || len(p.layers) >= mostLayers || large >= strainedLargeLayers
}

// idle counts the first layers that may be merged. Format 1's are rewritten by themselves.
func (p *planner) idle(layers []Layer) int {
	layers = layers[:p.upToCut(layers)]
	if i := slices.IndexFunc(layers, func(l Layer) bool { return p.busy[l.layerID] || l.tag == kv.TagApp }); i >= 0 {
		return i
	}
	return len(layers)
}

// upToCut counts the layers before the first cut among them, or the end of the cover.
func (p *planner) upToCut(layers []Layer) int {
	if i := slices.IndexFunc(layers, func(l Layer) bool {
		return l.last != 0 && slices.Contains(p.cuts[:], l.last) || p.covered > 0 && l.is(p.layers[p.covered-1])
	}); i >= 0 {
		return i + 1
	}
	return len(layers)
}

// hasDropped reports whether a layer is known to have rows of a dropped app.
func (p *planner) hasDropped(l Layer) bool { return l.apps&^p.apps != 0 || p.hidden[l.layerID] }

func (p *planner) toRewrite() []Layer {
	// Below the cuts, a purge waits no longer than it takes to earn the rewrite as a spare merge.
	earned := time.Duration(planOf(p.layers).bytes*int64(p.shards)/spareRate) * time.Second
	uncut := p.upToCut(p.layers)
	for i, l := range p.layers {
		switch {
		case i > 0 && i == p.covered && !p.stalled:
			return nil // The index takes the rest first.
		case l.tag == kv.TagApp || p.hasDropped(l):
			return p.layers[i : i+1]
		// A merged layer at the bottom holds no deletions.
		case (i > 0 || l.tag != kv.TagMerged) && l.since.Add(RewriteAfter) <= p.now,
			l.apps&purgeBit != 0 && (p.pressed || i < uncut && l.since.Add(earned) <= p.now):
			return p.layers[:min(mostInputs, i+p.upToCut(p.layers[i:]))]
		}
	}
	return nil
}
