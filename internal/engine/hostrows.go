package engine

// hostRows is [hosts.Config.LocalRows].
func (n *Node) hostRows(shard int, fn func(key string, value []byte)) error {
	if !n.cluster.Holds(shard) {
		return nil
	}
	return n.local(shard).HostRows(fn)
}
