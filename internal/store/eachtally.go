package store

// EachTally visits the number of repos of each host in each condition.
func (v View) EachTally(fn func(host []byte, t Tally, repos int64)) error {
	return v.scanValues(v.Shard.key(tagTally), nil, func(rest, value []byte) error {
		fn(rest[:len(rest)-2], Tally(rest[len(rest)-1]), varint(value))
		return nil
	})
}
