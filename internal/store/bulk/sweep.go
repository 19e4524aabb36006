package bulk

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

const (
	// So many full files' worth of live bytes are moved in one call of the collector, and so many bytes in one write.
	stepFiles, moveBytes = 4, 1 << 20
	// scanRows is how many one iterator reads. It keeps all the memtables and tables of its time.
	scanRows = 4096
	// So much of a stream may be dead. A tight disk has a quarter of that.
	mostGarbage = 0.2
	// A file is not ended early for less garbage than this part of a full file of packs, unless all of it is dead.
	sealPart = 256
	// mostSmall is how many files of under an eighth of the full size a stream may have. Each start and erasure leaves one.
	mostSmall = 8
)

// leftOver says why a sweep has not rewritten all that it should.
type leftOver struct{ forBudget, forRoom, forPins bool }

// swept is what a sweep knows of a file.
type swept struct {
	*file
	bytes int64
	// settled means that it was sealed and not pinned before the scan. No new ref to it can appear
	// then, so a scan without a snapshot counts too much at worst.
	settled bool
	named   int64
}

func (s *swept) dead() int64 { return max(s.bytes-s.named, 0) }

// excess is its garbage beyond an allowed part. It may be negative.
func (s *swept) excess(allowed float64) float64 { return float64(s.dead()) - allowed*float64(s.bytes) }

func (f *Files) room() (bytes uint64, tight bool) {
	if f.Room == nil {
		return math.MaxInt64, false
	}
	return f.Room()
}

// sweep dooms a stream's dead files, and those whose values it has moved: the emptiest, and any before a mark with a dead byte.
func (f *Files) sweep(ctx context.Context, s Stream, files []*file, mark File, budget *int64) (left leftOver, err error) {
	found, err := f.count(ctx, s, files, mark)
	if found == nil {
		return left, err
	}
	room, tight := f.room()
	allowed := mostGarbage
	if tight {
		allowed /= 4
	}
	if f.endIfWasteful(found, files[len(files)-1], allowed) {
		if found, err = f.count(ctx, s, files, mark); found == nil {
			return left, err
		}
	}
	room, victims := room/2, map[File]*file{}
	if f.heldUp() {
		room = 0
	}
	for _, v := range f.choose(s, found, mark, allowed) {
		switch {
		case !v.settled:
			left.forPins = true
		case v.named == 0:
			f.doom(v.file)
		case uint64(v.named) > room:
			left.forRoom = true
		case *budget <= 0:
			left.forBudget = true
		default:
			victims[v.id], room, *budget = v.file, room-uint64(v.named), *budget-v.named
		}
	}
	for _, v := range found {
		v.live = v.named
	}
	if len(victims) > 0 {
		err = errors.Join(err, f.move(ctx, s, victims))
	}
	return left, err
}

// endIfWasteful seals the file that is being written if it is mostly dead, or if it gives a stream of packs too much garbage.
// It reports whether that has settled it.
func (f *Files) endIfWasteful(found []*swept, last *file, allowed float64) bool {
	i := slices.IndexFunc(found, func(v *swept) bool { return v.file == last })
	if i < 0 || found[i].settled {
		return false
	}
	v, excess := found[i], 0.0
	for _, other := range found {
		excess += other.excess(allowed)
	}
	wasteful := v.dead() >= v.named || last.stream.Kind == Packs && excess > 0 && v.excess(allowed) > 0
	if v.named > 0 && (!wasteful || v.dead() < f.fullBytes(Packs)/sealPart) {
		return false
	}
	f.seal(last)
	f.mu.Lock()
	defer f.mu.Unlock()
	return last.pins == 0
}

func (f *Files) doom(file *file) {
	file.doomed, f.collector.doomed = true, append(f.collector.doomed, file)
}

// count returns nil if the refs cannot be read. Its error may also be for a lost file.
func (f *Files) count(ctx context.Context, s Stream, files []*file, mark File) ([]*swept, error) {
	found := map[File]*swept{}
	for _, file := range files {
		if file.id < mark {
			f.seal(file)
		}
	}
	f.mu.Lock()
	for _, file := range files {
		if !file.doomed {
			found[file.id] = &swept{file: file, bytes: file.size.Load(), settled: file.sealed && file.pins == 0}
		}
	}
	f.mu.Unlock()
	var lost error
	err := f.scan(ctx, s, func(_ []byte, r Ref) {
		if known := found[r.File]; known != nil {
			known.named += int64(r.Len)
		} else if lost == nil && f.find(r.File) == nil {
			lost = f.report(f.damaged(r.File, s, fs.ErrNotExist))
		}
	}, nil)
	if err != nil {
		return nil, err
	} else if mark != 0 {
		lost = nil // It holds nothing to erase.
	}
	return slices.AppendSeq(make([]*swept, 0, len(found)), maps.Values(found)), lost
}

// lookForLost reports the streams that have lost all their files, which no sweep would come to. It reads one of each stream's last values.
func (f *Files) lookForLost() (lost error) {
	for kind := range kinds {
		it, err := f.db.NewIter(&pebble.IterOptions{LowerBound: Stream{0, kind}.prefix(), UpperBound: Stream{kv.StageSpan - 1, kind}.prefix()})
		if err != nil {
			return err
		}
		values := Reader{files: f} // Only the caller deletes files.
		for ok := it.Last(); ok && len(it.Key()) >= 2; {
			s := Stream{binary.BigEndian.Uint16(it.Key()) % kv.StageSpan, kind}
			for n, ok := 0, it.SeekLT(s.prefix().End()); ok && n < scanRows/4 && bytes.HasPrefix(it.Key(), s.prefix()); n, ok = n+1, it.Prev() {
				if lazy := it.LazyValue(); lazy.Len() == RefLen {
					_, err := values.At(it)
					lost = errors.Join(lost, err)
					break
				}
			}
			ok = it.SeekLT(s.prefix()[:2])
		}
		values.Close()
		lost = errors.Join(lost, it.Close())
	}
	return lost
}

// choose returns the files to be rid of, the emptiest first. Of those that are not settled, it returns only what an erasure needs.
func (f *Files) choose(s Stream, found []*swept, mark File, allowed float64) (victims []*swept) {
	slices.SortFunc(found, func(a, b *swept) int {
		return cmp.Or(cmp.Compare(float64(a.named)/float64(a.bytes+1), float64(b.named)/float64(b.bytes+1)), cmp.Compare(a.id, b.id))
	})
	isSmall := func(v *swept) bool { return v.bytes < f.fullBytes(s.Kind)/8 }
	excess, small := 0.0, 0
	for _, v := range found {
		if v.settled {
			if excess += v.excess(allowed); isSmall(v) {
				small++
			}
		}
	}
	for _, v := range found {
		erase := v.id < mark && v.cleanAt < mark
		if erase && v.named == v.bytes && v.bytes > 0 {
			v.cleanAt, erase = mark, false
		}
		// The rest of a file of stages that is still dying would be moved in vain.
		wasteful := excess > 0 && v.dead() > 0 && (s.Kind == Packs || v.named == v.live && v.dead() >= v.named)
		if erase || v.settled && (v.named == 0 || wasteful || small > mostSmall && isSmall(v)) {
			victims, excess = append(victims, v), excess-float64(v.dead())*(1-allowed)
		}
	}
	return victims
}

// scan visits a stream's refs. It calls between, if set, while no iterator is open.
func (f *Files) scan(ctx context.Context, s Stream, visit func(key []byte, r Ref), between func() error) error {
	var small int64
	for from, end := []byte(s.prefix()), s.prefix().End(); from != nil; {
		it, err := f.db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: end})
		if err != nil {
			return err
		}
		from = nil
		for n, ok := 0, it.First(); ok && err == nil; n, ok = n+1, it.Next() {
			if n == scanRows {
				from = bytes.Clone(it.Key())
				break
			} else if lazy := it.LazyValue(); lazy.Len() != RefLen {
				small++
				continue // An older release's pack is not fetched.
			}
			var value []byte
			value, err = it.ValueAndErr()
			if r, ok := RefOf(it.Key(), value); ok {
				visit(it.Key(), r)
			}
		}
		if err = errors.Join(err, it.Close()); err == nil && between != nil {
			err = between()
		}
		if err = cmp.Or(err, ctx.Err(), sched.Step(ctx)); err != nil {
			return fmt.Errorf("sweep the %s of shard %d: %w", kindNames[s.Kind], s.Shard, err)
		}
	}
	f.collector.small[s] = small
	return nil
}

type movedRow struct {
	key []byte
	ref Ref
}

// move copies the live values of some files to the stream's end, in key order, and dooms the files.
// A value that cannot be read keeps its file. One that fails its checksum becomes zeros, since those bytes may be anybody's.
func (f *Files) move(ctx context.Context, s Stream, victims map[File]*file) error {
	var found, read []movedRow
	var values []byte
	var unread error
	kept := map[File]bool{}
	write := func() error {
		err := f.swap(s, read, values)
		read, values = read[:0], values[:0]
		return cmp.Or(err, ctx.Err(), sched.Step(ctx))
	}
	err := f.scan(ctx, s, func(key []byte, r Ref) {
		if victims[r.File] != nil {
			found = append(found, movedRow{bytes.Clone(key), r})
		}
	}, func() error {
		for _, row := range found {
			if len(values)+int(row.ref.Len) > moveBytes {
				if err := write(); err != nil {
					return err
				}
			}
			more, err := f.readSpan(values, s, row.ref)
			if err != nil {
				kept[row.ref.File], unread = true, f.report(err)
				continue
			} else if value := more[len(values):]; f.report(f.check(row.key, row.ref, value)) != nil {
				clear(value)
			}
			read, values = append(read, row), more
		}
		found = found[:0]
		return nil
	})
	if err == nil {
		err = write()
	}
	for id, file := range victims {
		if err == nil && !kept[id] {
			f.doom(file)
		}
	}
	return errors.Join(err, unread)
}

// swap appends values, and points those of their rows there that have not changed since they were read.
func (f *Files) swap(s Stream, rows []movedRow, values []byte) error {
	if len(rows) == 0 {
		return nil
	}
	var pins Pins
	defer pins.Release()
	id, offset, err := f.Append(s, values, &pins)
	if err != nil {
		return err
	}
	shard := f.shard(s.Shard)
	if err := f.syncTail(&shard.tails[s.Kind]); err != nil { // Else the next flush would wait for it all.
		return err
	}
	b := f.db.NewBatch()
	defer b.Close()
	shard.swapping.Lock()
	defer shard.swapping.Unlock()
	for _, row := range rows {
		_, err := kv.Get(f.db, row.key, func(value []byte) error {
			if now, ok := RefOf(row.key, value); !ok || now != row.ref {
				return nil
			}
			var moved [RefLen]byte
			Ref{id, offset, row.ref.Len, row.ref.Sum}.Put(moved[:])
			return b.Set(row.key, moved[:], nil)
		})
		if offset += row.ref.Len; err != nil {
			return err
		}
	}
	return b.Commit(pebble.NoSync)
}
