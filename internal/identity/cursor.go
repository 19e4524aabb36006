package identity

import "encoding/json"

// Before reports whether cursor a has had less of the export than b. An empty one has no order, since format 1 saved a cursor in one shard only.
func Before(a, b string) bool {
	var p, q position
	if json.Unmarshal([]byte(a), &p) != nil || json.Unmarshal([]byte(b), &q) != nil {
		return false
	}
	return p.Count < q.Count || p.Count == q.Count && p.Below > q.Below
}
