package layers

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cespare/xxhash/v2"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/codec"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// mostKeptLayers bounds the layers of a restored shard, which has those of every backup in the chain.
const mostKeptLayers = 512

// BackupNote is what a backup tells the next about its layers.
type BackupNote struct {
	Backups uint64  // how many the shard had begun
	cut     uint64  // the last layer that was published before it began
	layers  []Layer // the open one is last
}

// Code reads or writes it, as the end of a row.
func (n *BackupNote) Code(c *codec.Codec) {
	codec.Numbers(c, &n.Backups, &n.cut)
	for i := 0; i < len(n.layers) || len(c.In) > 0; i++ {
		if !c.Writing {
			n.layers = append(n.layers, Layer{})
		}
		codeLayer(c, &n.layers[i])
	}
}

// BeginBackup must be applied before a backup's snapshot is taken. From then on no replica merges the layers so far with
// later ones. Nor does it across the start of the base, which may be nil, in case this backup is never finished.
func (s *Stack) BeginBackup(w *store.Writes, base *BackupNote) {
	if s.open.bytes > 0 {
		s.close(w)
	}
	s.backups, s.cuts = s.backups+1, cuts{s.cuts[1], s.published}
	if base != nil {
		s.cuts[0] = base.cut
	}
	s.putHead(w)
}

// Backup is the layers' part of a shard's backup. The zero value has none.
type Backup struct {
	Note  BackupNote
	shard store.Shard
	list  layerList // as the restored shard is to have it
	sent  []sentLayer
}

// BackupWriter reads the store for a backup, and takes its rows in order.
type BackupWriter interface {
	Each(lo, hi []byte, fn func(k, value []byte))
	Put(k, value []byte)
	Drop(lo, hi []byte)
	Fail(error)
}

// sentLayer is what a backup does about one layer's keys.
type sentLayer struct {
	layerID                 // in the backup
	from    layerID         // in the store, or zero if a layer of the base is to be deleted
	purged  *roaring.Bitmap // if set, the repos whose rows are left out
	tails   []byte          // of those rows, which are cut from its summary
}

// PlanBackup keeps the base's layers as far as the last one that ends where one of today's does.
func PlanBackup(v store.View, base *BackupNote) (Backup, error) {
	b, r := Backup{shard: v.Shard}, &AppRows{view: v}
	if r.fail(r.readList()); r.err != nil {
		return b, r.Close()
	}
	rest := append(slices.Clip(r.list.closed), r.list.openLayer())
	purged, old := r.purgedRepos(rest), base.layers
	r.fail(v.Seals(func(s store.Seal) bool { purged.Add(s.Retired); return true }))
	var layers []Layer
	for n := min(len(old), mostKeptLayers); n > 0 && layers == nil; n-- {
		if at := slices.IndexFunc(rest, func(l Layer) bool { return l.last == old[n-1].last && l.last != 0 }); at >= 0 {
			layers, old, rest = slices.Clone(old[:n]), old[n:], rest[at+1:]
		}
	}
	for _, l := range old {
		b.sent = append(b.sent, sentLayer{layerID: l.layerID})
	}
	var lastMerged uint64 // Each replica numbers its own.
	for _, l := range layers {
		if l.tag == kv.TagMerged {
			lastMerged = max(lastMerged, l.id)
		}
	}
	for _, l := range rest {
		sent := sentLayer{from: l.layerID}
		if r.mayHoldAny(&l, purged) {
			sent.purged, sent.tails, l.rows = purged, r.tailsOf(&l, false), 0
		}
		if len(sent.tails) > 0 {
			whole := r.storedSummary(&l)
			l.summary, l.loaded = xxhash.Sum64(withoutTails(whole, sent.tails)), nil
		}
		if l.tag == kv.TagMerged {
			lastMerged++
			l.id = lastMerged
		}
		sent.layerID = l.layerID
		layers, b.sent = append(layers, l), append(b.sent, sent)
	}
	slices.SortStableFunc(b.sent, func(x, y sentLayer) int { return cmp.Compare(x.id, y.id) })
	b.Note = BackupNote{r.list.backups, r.list.cuts[1], layers}
	b.list = layerList{layerHead: layerHead{open: r.list.open, published: r.list.published}, closed: layers[:len(layers)-1], taken: r.list.published}
	return b, r.Close()
}

func withoutTails(summary, tails []byte) []byte { return summary[:max(0, len(summary)-len(tails))] }

// purgedRepos returns the repos whose marks have yet to reach the oldest layer.
func (r *AppRows) purgedRepos(layers []Layer) *roaring.Bitmap {
	purged, marks := roaring.New(), Space{}.start(nil, kindPurged)
	if layers = slices.DeleteFunc(slices.Clone(layers), func(l Layer) bool { return l.apps&purgeBit == 0 }); len(layers) > 0 {
		for rows := r.merged(layers, kv.Span{Lo: marks, Hi: marks.End()}, leastAhead); rows.next(); {
			purged.Add(repoOf(rows.Key))
		}
	}
	return purged
}

func (r *AppRows) mayHoldAny(l *Layer, repos *roaring.Bitmap) bool {
	switch {
	case repos.IsEmpty():
		return false
	case l.repo != 0:
		return repos.Contains(l.repo)
	}
	return !l.inBlocks() || r.summary(l).repos.Intersects(repos)
}

// WriteList writes the list of layers.
func (b *Backup) WriteList(w *store.Writes) {
	if b.list.open != 0 {
		putHead(w, b.list.layerHead)
		putOwnList(w, &b.list, b.list.closed)
	}
}

// Write writes the layers whose keys have a tag.
func (b *Backup) Write(out BackupWriter, tag byte) {
	for _, l := range b.sent {
		if l.tag != tag {
			continue
		}
		to := l.prefix(nil, b.shard)
		if l.from.tag == 0 {
			out.Drop(to, to.End())
			continue
		}
		from, filter := l.from.prefix(nil, b.shard), purgeFilter{purged: l.purged}
		filter.in.tails = l.tails
		out.Each(from, from.End(), func(k, value []byte) {
			to = append(to[:len(from)], k[len(from):]...)
			switch rest := k[len(from):]; {
			case l.purged == nil:
				out.Put(to, value)
			case l.inBlocks() && rest[0] == partSummary:
				out.Put(to, withoutTails(value, l.tails))
			case !l.inBlocks() && bundleNumber(rest) != 0:
				left, err := bundleWithout(value, filter.drops)
				out.Fail(err)
				out.Put(to, left)
			case !l.inBlocks():
				if !filter.drops(rest) {
					out.Put(to, value)
				}
			default:
				label, block, err := filter.block(rest[1:], value)
				if out.Fail(err); len(block) > 0 {
					to = append(to[:len(from)+1], label...)
					out.Put(to, block)
				}
			}
		})
	}
}

// purgeFilter takes the private keys and index entries of some repos out of one layer's blocks, which come in order.
type purgeFilter struct {
	purged   *roaring.Bitmap
	previous []byte // label
	in       pageReader
	out      pageWriter
}

func (f *purgeFilter) drops(k []byte) bool {
	kind := appKind(k)
	return (kind == kindIndex || kind == kindPrivate) && f.purged.Contains(repoOf(k))
}

// block returns what is left of a block. That is valid until the next call.
func (f *purgeFilter) block(label, block []byte) (newLabel, left []byte, err error) {
	onlyCounters := appKind(label) == kindCounter && bytes.HasPrefix(f.previous, Space{App: appOf(label)}.start(nil, kindCounter))
	f.previous = append(f.previous[:0], label...)
	found := false
	for f.in.reset(block); !onlyCounters && !found && f.in.next(); {
		found = f.drops(f.in.Key)
	}
	if !found {
		return label, block, f.in.err()
	}
	f.out.reset()
	for f.in.reset(block); f.in.next(); {
		if !f.drops(f.in.Key) {
			f.out.add(&f.in.Row, appKind(f.in.Key) == kindIndex)
		}
	}
	return f.out.last, f.out.out, f.in.err()
}

// HasLast reports whether the shard ends in a layer of blocks, and has that layer's last row, its summary.
func HasLast(v store.View) bool {
	r := &AppRows{view: v}
	defer r.Close()
	if r.readList() != nil || len(r.list.closed) == 0 {
		return false
	}
	last := slices.MaxFunc(r.list.closed, func(a, b Layer) int { return bytes.Compare(a.prefix(nil, v.Shard), b.prefix(nil, v.Shard)) })
	found, err := v.Get(append(last.prefix(nil, v.Shard), partSummary), func([]byte) error { return nil })
	return last.inBlocks() && found && err == nil
}
