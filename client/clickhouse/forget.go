package clickhouse

import (
	"context"
	"fmt"

	"github.com/larkfeed/atmirror/client"
	"github.com/larkfeed/atmirror/client/internal/sink"
)

// didsAtOnce is how many repos one query empties: about 1.4 million records.
const didsAtOnce = 2000

// rewind commits a plan, which the next session carries out.
func (s *session) rewind(ctx context.Context, plan *sink.Rewind) error {
	return s.log.commit(ctx, func(next *state, _ uint64) {
		if next.Cursors, next.Lost = plan.Cursors, plan.Lost; plan.All {
			next.Lost = &client.Lost{Shards: []int{0}, Of: 1}
		}
	})
}

// forget takes back the lost accounts' records one by one, since emptying
// a table would not reach the materialized views. It can be cut short and begun again.
func (s *session) forget(ctx context.Context, lost client.Lost) error {
	for after := ""; ; {
		repos, err := query[struct{ DID string }](ctx, s.db, fmt.Sprintf(`SELECT did FROM repos WHERE did > %s ORDER BY did LIMIT %d`, literal(after), didsAtOnce))
		if err != nil {
			return err
		} else if len(repos) == 0 {
			return s.endForgetting(ctx)
		}
		var changes []client.Change
		for _, repo := range repos {
			if after = repo.DID; lost.Has(repo.DID) {
				changes = append(changes, client.Change{Kind: "replace", DID: repo.DID})
			}
		}
		if len(changes) == 0 {
			continue
		}
		b := s.newBatch()
		if err := s.stage(ctx, &b, changes); err != nil {
			return err
		}
		if err := s.finish(ctx, b, func(*state) {}); err != nil {
			return err
		}
	}
}

// endForgetting takes the forgotten accounts' content off the disk, since the feed says nothing more of one that has been erased.
// The rows that mark their records as deleted stay, and outrank an insert that comes late.
func (s *session) endForgetting(ctx context.Context) error {
	const forgotten = `did IN (SELECT did FROM atmirror_repos GROUP BY did HAVING tupleElement(max(head), 3) = '')`
	var before uint64
	err := s.log.commit(ctx, func(_ *state, number uint64) { before = firstVersion(number) })
	if err == nil {
		err = s.db.exec(ctx,
			fmt.Sprintf(`ALTER TABLE atmirror_records DELETE WHERE deleted = 0 AND version < %d AND %s`, before, forgotten),
			fmt.Sprintf(`ALTER TABLE atmirror_repos UPDATE identity = (identity.1, '', '') WHERE identity.1 < %d AND %s`, before, forgotten))
	}
	if err != nil {
		return err
	}
	return s.log.commit(ctx, func(next *state, _ uint64) { next.Lost = nil })
}
