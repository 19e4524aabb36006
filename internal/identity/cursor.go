package identity

import "encoding/json"

// Before reports whether cursor a has had less of the export than b. An empty one has no order, since format 1 saved a cursor in one shard only.
func (r *Resolver) Before(a, b string) bool {
	p, errA := r.resume(a)
	q, errB := r.resume(b)
	if a == "" || b == "" || errA != nil || errB != nil {
		return false
	}
	return p.Count < q.Count || p.Count == q.Count && p.Below > q.Below
}

// resume returns where Follow goes on from a cursor. While only the end is followed,
// the cursor also keeps the place at which the reading of the whole log stopped.
func (r *Resolver) resume(cursor string) (p position, err error) {
	if cursor != "" {
		err = json.Unmarshal([]byte(cursor), &p)
	}
	switch {
	case err != nil || p.EndOnly == r.EndOnly:
	case p.EndOnly:
		return r.resume(p.Whole)
	default:
		p.EndOnly, p.Whole, p.Below = true, cursor, 0
	}
	return p, err
}

func (p position) cursor() string {
	text, _ := json.Marshal(p) // Times that were parsed as RFC 3339 always marshal.
	return string(text)
}
