package client

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// Lost names the shards of a mirror that have lost changes which the consumer may have been sent. A consumer
// that takes replacements can go on: it deletes all that it holds of their accounts, and connects with [Lost.Cursor].
type Lost struct {
	Shards []int `json:"shards"`
	Of     int   `json:"of"`
}

// Has reports whether an account belongs to one of the shards.
func (l Lost) Has(did string) bool {
	return l.Of > 0 && slices.Contains(l.Shards, int(xxhash.Sum64String(did)%uint64(l.Of)))
}

// Cursor adds to a cursor that the consumer holds nothing of the shards.
func (l Lost) Cursor(cursor string) string {
	text := []byte(cursor)
	for _, shard := range l.Shards {
		text = fmt.Appendf(text, ",%s.%d", EmptyCursor, shard)
	}
	return string(text)
}
