package layers

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"
)

// warmRows is how many rows' keys and values are sure to stay in a core's cache.
const warmRows = 2048

// inOrder passes on rows by key, and those of one key as they were written, a few at a time. spare is at least as long.
func (d *Draft) inOrder(rows, spare []draftRow, fn func([]draftRow)) {
	if len(rows) > warmRows && split(rows, spare, func(part []draftRow) { d.inOrder(part, spare, fn) }) {
		return
	}
	// The rows lie all over the arena. No load here depends on the one before, so the waits for memory overlap.
	arena, warmed := d.arena, byte(0)
	for i := range rows {
		warmed += arena[rows[i].at] + arena[rows[i].at+rows[i].keyLen+rows[i].valueLen-1]
	}
	d.warmed = warmed
	d.sort(rows, spare)
	fn(rows)
}

// sort is a radix sort on the rows' leads, which takes a third of the time of comparing.
func (d *Draft) sort(rows, spare []draftRow) {
	if len(rows) <= 24 {
		for i := 1; i < len(rows); i++ {
			r, at := rows[i], i
			for ; at > 0 && r.lead[0] <= rows[at-1].lead[0] && d.compare(&r, &rows[at-1]) < 0; at-- {
				rows[at] = rows[at-1]
			}
			rows[at] = r
		}
	} else if !ascending(rows) && !split(rows, spare, func(part []draftRow) { d.sort(part, spare) }) {
		slices.SortFunc(rows, func(a, b draftRow) int { return d.compare(&a, &b) })
	}
}

// ascending reports whether the leads alone show that rows are in order. Those of one prefix often are, since records come by date.
func ascending(rows []draftRow) bool {
	for i := 1; i < len(rows); i++ {
		if a, b := &rows[i-1].lead, &rows[i].lead; a[0] > b[0] || a[0] == b[0] && a[1] >= b[1] {
			return false
		}
	}
	return true
}

// split orders rows by the first eight bits in which their leads differ, and passes on each part. It reports false if all are alike.
func split(rows, spare []draftRow, fn func([]draftRow)) bool {
	word, differ := 0, differences(rows, 0)
	if differ == 0 {
		word, differ = 1, differences(rows, 1)
	}
	if differ == 0 {
		return false
	}
	shift := max(bits.Len64(differ)-8, 0) & 63
	var ends [256]uint32
	for i := range rows {
		ends[byte(rows[i].lead[word]>>shift)]++
	}
	start := uint32(0)
	for digit, n := range ends {
		ends[digit], start = start, start+n
	}
	for i := range rows {
		end := &ends[byte(rows[i].lead[word]>>shift)]
		spare[*end] = rows[i]
		*end++
	}
	copy(rows, spare)
	start = 0
	for _, end := range ends {
		if end > start {
			fn(rows[start:end])
		}
		start = end
	}
	return true
}

// differences has the bits in which one word of the rows' leads varies.
func differences(rows []draftRow, word int) (differ uint64) {
	first := rows[0].lead[word]
	for i := range rows {
		differ |= rows[i].lead[word] ^ first
	}
	return differ
}

func (d *Draft) compare(a, b *draftRow) int {
	if a.lead[0] != b.lead[0] {
		return cmp.Compare(a.lead[0], b.lead[0])
	} else if a.lead[1] != b.lead[1] {
		return cmp.Compare(a.lead[1], b.lead[1])
	} else if order := bytes.Compare(d.keyOf(*a), d.keyOf(*b)); order != 0 {
		return order
	}
	return cmp.Compare(a.at, b.at)
}
