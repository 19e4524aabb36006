package query

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/store/layers"
)

// Names are sorted by the four bytes after what all share, in passes of radixBits. That takes a tenth of the time of comparing them.
const radixBits = 11

// stepAt is sched.StepAt for a loop whose turns take some nanoseconds.
func stepAt(ctx context.Context, n int) error {
	if n%2048 != 0 {
		return nil
	}
	return sched.Step(ctx)
}

// sortNames returns the distinct names of some parts in order, and the place there of each name. All parts but the last have partHits.
func sortNames(ctx context.Context, parts []layers.Packed) (sorted layers.Packed, places []uint32, _ error) {
	name := func(item uint64) []byte { return parts[uint32(item)/partHits].At(int(uint32(item) % partHits)) }
	count, size := 0, 0
	for _, p := range parts {
		count, size = count+len(p.Ends), size+len(p.Bytes)
	}
	items := make([]uint64, count) // four bytes of a name, and below them its number
	for i := range items {
		items[i] = uint64(i)
	}
	if err := sortItems(ctx, items, make([]uint64, count), name); err != nil {
		return sorted, nil, err
	}
	// The names are read in their own order, and written out of it. A write need not wait for its memory.
	sorted, places = layers.NewPacked(count, size), make([]uint32, count)
	end := uint32(0)
	for i, item := range items {
		if err := stepAt(ctx, i); err != nil {
			return sorted, nil, err
		} else if its := name(item); i == 0 || item>>32 != items[i-1]>>32 || !bytes.Equal(its, name(items[i-1])) {
			end += uint32(len(its))
			sorted.Ends = append(sorted.Ends, end)
		}
		places[uint32(item)] = uint32(len(sorted.Ends) - 1)
	}
	sorted.Bytes = sorted.Bytes[:end]
	for i, place := range places {
		if err := stepAt(ctx, i); err != nil {
			return sorted, nil, err
		}
		copy(sorted.At(int(place)), name(uint64(i)))
	}
	return sorted, places, nil
}

func sortItems(ctx context.Context, items, spare []uint64, name func(uint64) []byte) error {
	byName := func(a, b uint64) int { return bytes.Compare(name(a), name(b)) }
	if len(items) < 256 {
		slices.SortFunc(items, byName)
		return nil
	}
	shared, longest := name(items[0]), 0
	for i, item := range items {
		if err := stepAt(ctx, i); err != nil {
			return err
		}
		its := name(item)
		shared, longest = shared[:atp.SharedPrefix(shared, its)], max(longest, len(its))
	}
	if longest == len(shared) {
		return nil
	}
	for i, item := range items {
		if err := stepAt(ctx, i); err != nil {
			return err
		}
		var start [4]byte
		copy(start[:], name(item)[len(shared):])
		items[i] = uint64(binary.BigEndian.Uint32(start[:]))<<32 | uint64(uint32(item))
	}
	for from, to, shift := items, spare, 32; shift < 64; from, to, shift = to, from, shift+radixBits {
		if err := sched.Step(ctx); err != nil {
			return err
		}
		radixPass(from, to, shift)
	}
	copy(items, spare)                           // The passes are three.
	if items[0]>>32 == items[len(items)-1]>>32 { // They differ only in zeros at their ends, so far.
		slices.SortFunc(items, byName)
		return nil
	}
	for from, to := 0, 1; from < len(items); from, to = to, to+1 {
		for to < len(items) && items[to]>>32 == items[from]>>32 {
			to++
		}
		if to-from > 1 {
			if err := sortItems(ctx, items[from:to], spare[from:to], name); err != nil {
				return err
			}
		}
	}
	return nil
}

func radixPass(from, to []uint64, shift int) {
	const digits = 1 << radixBits
	var starts [digits + 1]uint32
	for _, item := range from {
		starts[item>>shift%digits+1]++
	}
	for digit := range digits {
		starts[digit+1] += starts[digit]
	}
	for _, item := range from {
		at := &starts[item>>shift%digits]
		to[*at] = item
		*at++
	}
}
