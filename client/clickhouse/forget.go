package clickhouse

import (
	"context"
	"fmt"
	"time"

	"github.com/larkfeed/atmirror/client"
	"github.com/larkfeed/atmirror/client/internal/sink"
	"github.com/larkfeed/atmirror/internal/syncx"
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

// isForgotten is a condition on a row with a did.
const isForgotten = `did IN (SELECT did FROM atmirror_repos GROUP BY did HAVING tupleElement(max(head), 3) = '')`

// markersStay is far longer than any insert runs.
const markersStay = time.Hour

// markers are the rows that mark forgotten accounts' records as deleted, and so hold their keys.
type markers struct {
	Before uint64    `json:"before"` // a version
	Since  time.Time `json:"since"`
}

func (m markers) rows(deleted int) string {
	return fmt.Sprintf(`WHERE deleted = %d AND version < %d AND %s`, deleted, m.Before, isForgotten)
}

// endForgetting takes the forgotten accounts' content off the disk, since the feed says nothing more of one that has been erased.
// The markers stay for now. They outrank an insert that comes late, and the rows that the mutation has yet to reach.
func (s *session) endForgetting(ctx context.Context) error {
	m := markers{Since: time.Now()}
	err := s.log.commit(ctx, func(_ *state, number uint64) { m.Before = firstVersion(number) })
	if err == nil {
		err = s.db.exec(ctx,
			`ALTER TABLE atmirror_records DELETE `+m.rows(0),
			fmt.Sprintf(`ALTER TABLE atmirror_repos UPDATE identity = (identity.1, '', '') WHERE identity.1 < %d AND %s`, m.Before, isForgotten))
	}
	if err != nil {
		return err
	}
	return s.log.commit(ctx, func(next *state, _ uint64) { next.Lost, next.Markers = nil, m })
}

// dropMarkers deletes them once they have nothing left to outrank.
func (s *session) dropMarkers(ctx, lasting context.Context, now time.Time) error {
	m := s.log.current().Markers
	if m.Before == 0 || now.Sub(m.Since) < markersStay {
		return nil
	}
	needed, err := s.db.has(ctx, `FROM atmirror_records `+m.rows(0))
	if err != nil {
		return err
	}
	rows, left := m.rows(1), markers{}
	if needed {
		rows, left = m.rows(0), markers{m.Before, now}
	}
	if err := s.db.exec(ctx, `ALTER TABLE atmirror_records DELETE `+rows); err != nil {
		return err
	}
	return s.log.commit(lasting, func(next *state, _ uint64) { next.Markers = left })
}

// tendMarkers runs beside the lease's renewals, since its query reads the whole table.
func (s *session) tendMarkers(ctx, lasting context.Context) {
	for wait := sweepEvery; syncx.Sleep(ctx, wait); {
		if err := s.dropMarkers(ctx, lasting, time.Now()); err != nil && ctx.Err() == nil {
			s.Logger.Warn("the keys of forgotten records are still on ClickHouse's disk; the sink tries again in an hour", "err", err)
			wait = markersStay
		}
	}
}
