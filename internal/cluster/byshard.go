package cluster

// ByShard sorts items into their repos' shards.
func ByShard[T any](c *Cluster, items []T, did func(T) string) map[int][]T {
	sorted := map[int][]T{}
	for _, item := range items {
		s := c.ShardOf(did(item))
		sorted[s] = append(sorted[s], item)
	}
	return sorted
}
