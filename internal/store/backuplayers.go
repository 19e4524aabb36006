package store

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// sentLayer is what a backup does about one layer's keys.
type sentLayer struct {
	layerID                 // in the backup
	from    layerID         // in the store, or zero if a layer of the base is to be deleted
	purged  *roaring.Bitmap // if set, the repos whose rows are left out
}

// planLayers keeps the base's layers as far as the last one that ends where one of today's does.
func (b *Backup) planLayers() error {
	r := &AppRows{view: b.view}
	if r.fail(r.readList()); r.err != nil {
		return r.Close()
	}
	rest := append(slices.Clip(r.list.closed), r.list.openLayer())
	purged, old := r.purgedRepos(rest), b.base.layers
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
			sent.purged, l.rows = purged, 0
		}
		if l.tag == kv.TagMerged {
			lastMerged++
			l.id = lastMerged
		}
		sent.layerID = l.layerID
		layers, b.sent = append(layers, l), append(b.sent, sent)
	}
	slices.SortStableFunc(b.sent, func(x, y sentLayer) int { return cmp.Compare(x.id, y.id) })
	b.note.backups, b.note.cut, b.note.layers = r.list.backups, r.list.cuts[1], layers
	b.list = layerList{layerHead: layerHead{open: r.list.open, published: r.list.published}, closed: layers[:len(layers)-1], taken: r.list.published}
	return r.Close()
}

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

func (b *Backup) writeLayers(out *backupWriter, tag byte) {
	for _, l := range b.sent {
		if l.tag != tag {
			continue
		}
		to := l.prefix(nil, b.view.Shard)
		if l.from.tag == 0 {
			out.drop(to, to.End())
			continue
		}
		from, filter := l.from.prefix(nil, b.view.Shard), purgeFilter{purged: l.purged}
		out.each(from, from.End(), func(k, value []byte) {
			to = append(to[:len(from)], k[len(from):]...)
			switch rest := k[len(from):]; {
			case l.purged == nil || l.inBlocks() && rest[0] == partSummary:
				out.add(to, value)
			case !l.inBlocks() && bundleNumber(rest) != 0:
				left, err := bundleWithout(value, filter.drops)
				out.fail(err)
				out.add(to, left)
			case !l.inBlocks():
				if !filter.drops(rest) {
					out.add(to, value)
				}
			default:
				label, block, err := filter.block(rest[1:], value)
				if out.fail(err); len(block) > 0 {
					to = append(to[:len(from)+1], label...)
					out.add(to, block)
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
