package store

// VersionIn returns the cluster version that a program needs for a batch's rows, by their own looks and by the header.
// Tests of mixed programs judge by it, so teach it each kind of row that is newer than version.Oldest.
func (s Shard) VersionIn(batch []byte) int {
	header, _ := s.HeaderIn(batch)
	return max(header.Format, s.versionOfStatesIn(batch), s.versionOfChecksIn(batch))
}
