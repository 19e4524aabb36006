package feed

import (
	"context"
	"errors"
	"hash/crc32"
	"slices"

	"github.com/larkfeed/atmirror/internal/changelog"
)

// isPlaceless reports whether c was given out before any shard had answered, as earlier releases did.
func (c Cursor) isPlaceless() bool {
	return slices.ContainsFunc(c, func(p changelog.Position) bool { return p.Asked != 0 }) &&
		!slices.ContainsFunc(c, func(p changelog.Position) bool { return !p.IsZero() })
}

// earlierIssuer returns the mark of the cluster before a restore that gave out a cursor of format 1, or 0.
// Its checksum began with the cluster's ID, and a mark is that much of the checksum but for its last bit.
func (s Scope) earlierIssuer(places []byte, checksum uint32) uint32 {
	var begun []uint32
	if s.Former != "" {
		begun = append(begun, sum(s.Former, nil))
	}
	if s.Lineage != 0 {
		begun = append(begun, s.Lineage, s.Lineage&^1)
	}
	for _, crc := range begun {
		if crc32.Update(crc, crc32.IEEETable, append([]byte("/"+s.Consumer), places...)) == checksum {
			return crc | 1
		}
	}
	return 0
}

// parseFormat1 reads the places in the consumer's own logs.
func (s Scope) parseFormat1(raw []byte, take func(int, changelog.Position)) bool {
	places, rest := uvarints(raw, s.Shards)
	for shard, place := range places {
		if place <= s.Shift {
			return false
		}
		take(shard, changelog.Position{Own: place - s.Shift})
	}
	return len(places) == s.Shards && len(rest) == 0
}

// parseCursor also knows a cursor of format 1 from before a chain of restores, for which it must ask a shard.
func (s *Service) parseCursor(ctx context.Context, scope Scope, text string) (Cursor, error) {
	cursor, err := scope.ParseCursor(text)
	if err == nil || scope.Former == "" {
		return cursor, err
	}
	ctx, cancel := context.WithTimeout(ctx, deafAfter)
	defer cancel()
	lineages := make(chan uint32, scope.Shards)
	for shard := range scope.Shards {
		go func() {
			if tail, err := s.node.TailChanges(ctx, shard, 0, 0); err == nil {
				lineages <- changelog.Lineage(tail.Log)
			}
		}()
	}
	select {
	case scope.Lineage = <-lineages:
		return scope.ParseCursor(text)
	case <-ctx.Done():
		return nil, errors.New("no shard has answered, so the cursor cannot be judged")
	}
}
