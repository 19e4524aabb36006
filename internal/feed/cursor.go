package feed

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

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
func (s Scope) ParseCursor(text string) (Cursor, error) {
	raw, err := base64.RawURLEncoding.DecodeString(text)
	var c Cursor
	if n := len(raw) - crc32.Size; err == nil && n > crc32.Size && binary.BigEndian.Uint32(raw[n:]) == sum(s.Consumer, raw[:n]) {
		c = s.parse(raw[:n])
	} else if err == nil && n >= 0 && binary.BigEndian.Uint32(raw[n:]) == sum(s.Cluster+"/"+s.Consumer, raw[:n]) {
		c = s.parseFormat1(raw[:n])
	}
	if c == nil {
		return nil, fmt.Errorf("%w: it is damaged, or is not for consumer %q or this part of it, or comes from another cluster or from before a restore", ErrBadCursor, s.Consumer)
	}
	return c, nil
}

func (s Scope) parse(raw []byte) Cursor {
	cluster := binary.BigEndian.Uint32(raw)
	head, raw := uvarints(raw[4:], 3)
	if len(head) < 3 || head[0] > head[1] || head[1] > uint64(s.Shards) {
		return nil
	}
	part, c := Part{int(head[0]), int(head[1])}, make(Cursor, s.Shards)
	for shard := range c {
		var err error
		if part.Has(shard) {
			c[shard], raw, err = changelog.DecodePosition(raw, head[2])
		}
		switch p := &c[shard]; {
		case err != nil || s.Part.Has(shard) && !part.Has(shard):
			return nil
		case !s.Part.Has(shard):
			*p = changelog.Position{}
		case p.Cluster == 0 && !p.IsZero() && cluster != changelog.ClusterMark(s.Cluster):
			p.Cluster = cluster
		}
	}
	if len(raw) > 0 {
		return nil
	}
	return c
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
		} else if s.Part.Has(shard) {
			c[shard].Own = place - s.Shift
		}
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
