package lake

import (
	"slices"
	"time"
)

// Partitions form a tree. Batches enter at the root, and a partition that is full hands its oldest files' rows to its
// sixteen children, by the next digit of each DID's hash. So a tombstone is always at or above the rows that it cancels,
// and is dropped once it comes to a leaf. No compaction reads more than one partition.
const (
	fanOut = 16
	// maxDepth ends the dividing of a partition that one huge repo fills.
	maxDepth = 6
	// A leaf is rewritten once it has a tombstone for so many rows. That trades the view's memory against writes.
	rowsPerTombstone = 1024
	// Small files are merged once there are mergeFiles, and they make one that is mergeGrowth times the largest.
	mergeFiles, mergeGrowth = 8, 4
	// So many are merged before anything else, since the root can be full for hours after a first load.
	crowdFiles = 64
	// A folder is crowded once its replaced files take more than one retiredShare of the others' room, and retiredSlack.
	retiredShare, retiredSlack = 4, 1 << 20
)

// compaction rewrites consecutive files of one partition.
type compaction struct {
	partition string
	inputs    []file
	// divides gives the result to the partition's children.
	divides bool
	// last says that the tombstones have no other rows to cancel.
	last bool
	// due says that it has a tombstone that is.
	due bool
}

// planWithin bounds the room that replaced files take, each of which stays for keep. In a crowded
// folder, a tombstone that is due waits that long for others. Unsound files are mended when nothing else needs their partition.
func (z sizes) planWithin(m *manifest, now time.Time, keep time.Duration) []compaction {
	var live, retired int64
	for _, f := range m.Files {
		live += f.Bytes
	}
	for _, bytes := range m.RetiredBytes {
		retired += bytes
	}
	if retired > live/retiredShare+retiredSlack {
		return z.plan(m.Files, now.Add(-keep))
	}
	all := z.plan(m.Files, now)
	taken := map[string]bool{}
	for _, c := range all {
		taken[c.partition] = true
	}
	for _, f := range m.Files {
		if f.Unsound && !taken[f.Partition] {
			all, taken[f.Partition] = append(all, compaction{partition: f.Partition, inputs: []file{f}}), true
		}
	}
	return all
}

// plan returns the compactions that are needed, at most one for each partition, with the most pressing first.
func (z sizes) plan(files []file, now time.Time) (all []compaction) {
	partitions, parents := map[string][]file{}, map[string]bool{}
	for _, f := range files {
		partitions[f.Partition] = append(partitions[f.Partition], f)
		for depth := range len(f.Partition) {
			parents[f.Partition[:depth]] = true
		}
	}
	for partition, own := range partitions {
		if c := z.planOne(partition, own, !parents[partition], len(partitions), now); len(c.inputs) > 0 {
			all = append(all, c)
		}
	}
	rank := func(c compaction) int {
		if c.due { // The deepest come first, so that a run of erasures cannot hold the earliest back.
			return -1 - len(c.partition)
		}
		return len(c.partition)
	}
	slices.SortFunc(all, func(a, b compaction) int { return rank(a) - rank(b) })
	return all
}

func (z sizes) planOne(partition string, files []file, leaf bool, partitions int, now time.Time) compaction {
	c := compaction{partition: partition, last: leaf}
	var bytes, rows, tombstones int64
	for _, f := range files {
		if tombstones < z.tombstones && (bytes < z.partitionBytes || len(partition) == maxDepth) {
			c.inputs = append(c.inputs, f)
		}
		if bytes += f.Bytes; f.hasTombstones() {
			tombstones, c.due = tombstones+f.Rows, c.due || f.Due <= now.Unix()
		} else {
			rows += f.Rows
		}
	}
	allowed := z.tombstones
	if leaf { // A small lake is not rewritten for every few deletes.
		allowed = min(allowed, max(allowed/int64(partitions), rows/rowsPerTombstone))
	}
	full, small := bytes >= z.partitionBytes && len(partition) < maxDepth, z.worthMerging(files)
	if (full || c.due || tombstones > allowed) && len(small) < crowdFiles {
		c.divides = full || !leaf
		return c
	}
	return compaction{partition: partition, inputs: small, last: leaf && len(small) == len(files)}
}

// worthMerging returns a partition's newest files, or none.
func (z sizes) worthMerging(files []file) (small []file) {
	var sum, largest, tombstones int64
	for i, f := range slices.Backward(files) {
		if f.Bytes >= z.smallBytes || tombstones >= z.tombstones {
			break
		} else if f.hasTombstones() {
			tombstones += f.Rows
		}
		if sum, largest = sum+f.Bytes, max(largest, f.Bytes); len(files)-i >= mergeFiles && sum >= mergeGrowth*largest {
			small = files[i:]
		}
	}
	return small
}
