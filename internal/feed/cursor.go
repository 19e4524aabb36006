package feed

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"github.com/larkfeed/atmirror/internal/changelog"
)

// ErrBadCursor means that a cursor was not issued to this consumer.
var ErrBadCursor = errors.New("bad cursor")

// EmptyCursor is the cursor of a program that holds nothing.
const EmptyCursor = "empty"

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
	Former   string // that it was restored from
	Lineage  uint32 // the mark of the first cluster in that chain, if it is needed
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
	var lineage uint32 // It is not repeated.
	for shard, p := range c {
		if s.Part.Has(shard) {
			if p.Slot = 0; p.Lineage == lineage {
				p.Lineage = 0
			}
			lineage = cmp.Or(p.Lineage, lineage)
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
	merged := make(Cursor, s.Shards)
	if err := s.parseInto(merged, text); err != nil {
		return nil, err
	}
	return merged, nil
}

// parseInto is ParseCursor with the caller's memory, since a busy consumer acks every few commits.
func (s Scope) parseInto(merged Cursor, text string) error {
	clear(merged)
	// This cluster's places come first, and one from before a restore never displaces them, whatever the clocks said.
	covered, own, foreign := make([]bool, s.Shards), Cursor(nil), []string(nil)
	take := func(shard int, p changelog.Position) {
		if s.Part.Has(shard) && (own == nil || own[shard].IsZero()) {
			covered[shard], merged[shard] = true, further(merged[shard], p)
		}
	}
	var emptied []int
	for piece := range strings.SplitSeq(text, ",") {
		if shard, ok := s.emptiedShard(piece); ok {
			emptied = append(emptied, shard)
		} else if piece != text && s.hasOtherMark(piece) {
			foreign = append(foreign, piece)
		} else if text == "" || !s.parsePiece(piece, take) {
			return s.badCursor()
		}
	}
	if foreign != nil {
		own = slices.Clone(merged)
	}
	if slices.ContainsFunc(foreign, func(piece string) bool { return !s.parsePiece(piece, take) }) {
		return s.badCursor()
	}
	for _, shard := range emptied {
		merged[shard] = changelog.Position{}
		take(shard, changelog.Empty)
	}
	for shard := range covered {
		if s.Part.Has(shard) && !covered[shard] {
			return s.badCursor()
		}
	}
	return nil
}

func (s Scope) badCursor() error {
	return fmt.Errorf("%w: it is damaged, or is not for consumer %q or this part of it, or comes from another cluster or from before a restore", ErrBadCursor, s.Consumer)
}

// further prefers a place to none.
func further(p, q changelog.Position) changelog.Position {
	switch none := (changelog.Position{}); {
	case q == none:
	case p != none && p.IsZero() != q.IsZero():
		if p.IsZero() {
			return q
		}
	case p == none, q.After(p):
		return q
	}
	return p
}

// parsePiece gives take each position of one cursor, and reports whether it was sound.
func (s Scope) parsePiece(text string, take func(shard int, p changelog.Position)) bool {
	raw, err := base64.RawURLEncoding.DecodeString(text)
	switch n := len(raw) - crc32.Size; {
	case text == "", text == EmptyCursor:
		p := changelog.Position{}
		if text == EmptyCursor {
			p = changelog.Empty
		}
		for shard := range s.Shards {
			take(shard, p)
		}
		return true
	case err != nil || n < 0:
	case n > crc32.Size && binary.BigEndian.Uint32(raw[n:]) == sum(s.Consumer, raw[:n]):
		return s.parse(raw[:n], take)
	case binary.BigEndian.Uint32(raw[n:]) == sum(s.Cluster+"/"+s.Consumer, raw[:n]):
		return s.parseFormat1(raw[:n], take)
	default:
		if cluster := s.earlierIssuer(raw[:n], binary.BigEndian.Uint32(raw[n:])); cluster != 0 {
			s.Shift = 0 // No shard goes on from these places.
			return s.parseFormat1(raw[:n], func(shard int, p changelog.Position) {
				p.Timeline = cluster
				take(shard, p)
			})
		}
	}
	return false
}

func (s Scope) parse(raw []byte, take func(int, changelog.Position)) bool {
	cluster, own := binary.BigEndian.Uint32(raw), changelog.ClusterMark(s.Cluster)
	head, raw := uvarints(raw[4:], 3)
	if len(head) < 3 || head[0] > head[1] || head[1] > uint64(s.Shards) {
		return false
	}
	part, lineage := Part{int(head[0]), int(head[1])}, uint32(0)
	for shard := range s.Shards {
		if !part.Has(shard) {
			continue
		}
		p, rest, err := changelog.DecodePosition(raw, head[2])
		if raw = rest; err != nil {
			return false
		} else if p.Timeline == 0 && cluster != own {
			p.Timeline = cluster
		}
		if lineage = cmp.Or(p.Lineage, lineage); !p.IsZero() {
			p.Lineage = lineage
		}
		take(shard, p)
	}
	return len(raw) == 0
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
