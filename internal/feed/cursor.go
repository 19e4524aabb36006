package feed

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"strings"

	"github.com/larkfeed/atmirror/internal/changelog"
)

// ErrBadCursor means that a cursor was not issued to this consumer.
var ErrBadCursor = errors.New("bad cursor")

// Cursor is a consumer's place: one position for each shard.
type Cursor []changelog.Position

// Scope is whose cursors these are. A checksum ties a cursor's text to the
// consumer, so that one that is cut or mixed up is refused, not followed.
//
// The text has the cluster's mark, the part, the highest position, and then the
// part's positions. A restored cluster has a new mark, since its logs have been
// wound back and will be written differently.
type Scope struct {
	Cluster  string
	Consumer string
	Shards   int
	Part     Part
	// Shift was added to the positions of format 1.
	Shift uint64
}

// AppendCursor appends a cursor's opaque, URL-safe form.
func (s Scope) AppendCursor(dst []byte, c Cursor) []byte {
	var highest uint64
	for _, p := range c {
		highest = max(highest, p.Log)
	}
	raw := binary.BigEndian.AppendUint32(make([]byte, 0, 1024), changelog.ClusterMark(s.Cluster))
	for _, n := range []uint64{uint64(s.Part.N), uint64(s.Part.Of), highest} {
		raw = binary.AppendUvarint(raw, n)
	}
	for shard, p := range c {
		if s.Part.Has(shard) {
			p.Slot = 0
			raw = p.Append(raw, highest)
		}
	}
	return base64.RawURLEncoding.AppendEncode(dst, binary.BigEndian.AppendUint32(raw, sum(s.Consumer, raw)))
}

// ParseCursor reads what AppendCursor wrote for a part that has all of this one's shards, or a cursor of format 1.
//
// It also reads the cursors of several parts, joined by commas, and takes each shard's furthest
// position. An empty one among them stands for the last ack, in the shards that the others lack.
func (s Scope) ParseCursor(text string) (Cursor, error) {
	merged, covered := make(Cursor, s.Shards), make([]bool, s.Shards)
	for piece := range strings.SplitSeq(text, ",") {
		c, part := s.parsePiece(piece)
		if c == nil || text == "" {
			return nil, s.badCursor()
		}
		for shard, p := range c {
			if s.Part.Has(shard) && part.Has(shard) {
				covered[shard], merged[shard] = true, further(merged[shard], p)
			}
		}
	}
	for shard := range covered {
		if s.Part.Has(shard) && !covered[shard] {
			return nil, s.badCursor()
		}
	}
	return merged, nil
}

func (s Scope) badCursor() error {
	return fmt.Errorf("%w: it is damaged, or is not for consumer %q or this part of it, or comes from another cluster or from before a restore", ErrBadCursor, s.Consumer)
}

// further prefers this cluster's position to one from before a restore, whatever the clocks said.
func further(p, q changelog.Position) changelog.Position {
	switch none := (changelog.Position{}); {
	case q == none:
	case p == none, p.Cluster != 0 && q.Cluster == 0, (p.Cluster == 0) == (q.Cluster == 0) && q.After(p):
		return q
	}
	return p
}

// parsePiece returns one cursor and the part that it is for, or nil.
func (s Scope) parsePiece(text string) (Cursor, Part) {
	raw, err := base64.RawURLEncoding.DecodeString(text)
	switch n := len(raw) - crc32.Size; {
	case text == "":
		return make(Cursor, s.Shards), Part{}
	case err != nil || n < 0:
	case n > crc32.Size && binary.BigEndian.Uint32(raw[n:]) == sum(s.Consumer, raw[:n]):
		return s.parse(raw[:n])
	case binary.BigEndian.Uint32(raw[n:]) == sum(s.Cluster+"/"+s.Consumer, raw[:n]):
		return s.parseFormat1(raw[:n]), Part{}
	}
	return nil, Part{}
}

func (s Scope) parse(raw []byte) (Cursor, Part) {
	cluster, own := binary.BigEndian.Uint32(raw), changelog.ClusterMark(s.Cluster)
	head, raw := uvarints(raw[4:], 3)
	if len(head) < 3 || head[0] > head[1] || head[1] > uint64(s.Shards) {
		return nil, Part{}
	}
	part, c := Part{int(head[0]), int(head[1])}, make(Cursor, s.Shards)
	for shard := range c {
		var err error
		if part.Has(shard) {
			c[shard], raw, err = changelog.DecodePosition(raw, head[2])
		}
		if p := &c[shard]; err != nil {
			return nil, Part{}
		} else if p.Cluster == 0 && cluster != own {
			p.Cluster = cluster
		}
	}
	if len(raw) > 0 {
		return nil, Part{}
	}
	return c, part
}

// parseFormat1 reads the places in the consumer's own logs.
func (s Scope) parseFormat1(raw []byte) Cursor {
	places, rest := uvarints(raw, s.Shards)
	if len(places) < s.Shards || len(rest) > 0 {
		return nil
	}
	c := make(Cursor, s.Shards)
	for shard, place := range places {
		if place <= s.Shift {
			return nil
		}
		c[shard].Own = place - s.Shift
	}
	return c
}

// uvarints reads up to n numbers.
func uvarints(b []byte, n int) (numbers []uint64, rest []byte) {
	for range n {
		number, size := binary.Uvarint(b)
		if size <= 0 {
			break
		}
		numbers, b = append(numbers, number), b[size:]
	}
	return numbers, b
}

func sum(owner string, positions []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE([]byte(owner)), crc32.IEEETable, positions)
}
