package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/backup/archive"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	// resumeWithin is how old a scheduled backup may be when it is taken up again.
	resumeWithin = 24 * time.Hour
	// mostParts bounds a chain, all of which is read at once.
	mostParts = 200
)

type saveRequest struct {
	To    string
	Whole bool
	Order string // see [archive.Begun]
}

// Saved describes a backup in an archive.
type Saved struct {
	Address string    `json:"address"`
	Began   time.Time `json:"began"`
	Seconds float64   `json:"took_s"`
	// Bytes is what it added, and RestoreBytes what its restore reads.
	Bytes        int64 `json:"bytes"`
	RestoreBytes int64 `json:"restore_bytes"`
	Shards       int   `json:"shards"`
	WholeShards  int   `json:"whole_shards"`
	Salvage      bool  `json:"salvage,omitempty"`
}

// Describe sums a manifest up.
func Describe(a *archive.Archive, m *archive.Manifest) Saved {
	s := Saved{Address: a.AddressOf(m.ID), Began: m.Began, Seconds: m.Ended.Sub(m.Began).Seconds(), Shards: len(m.Shards), Salvage: m.Loss != nil}
	for _, chain := range m.Shards {
		if s.Bytes += chain.Last().Bytes(); len(chain) == 1 {
			s.WholeShards++
		}
		for _, p := range chain {
			s.RestoreBytes += p.Bytes()
		}
	}
	return s
}

// Save has each shard's leader upload it to an archive, after any backup that is under way. Unless
// it is to be whole, that is only the changes since the newest backup there, wherever those will do.
func (s *Source) Save(ctx context.Context, to string, whole bool) (Saved, error) {
	req := saveRequest{to, whole, rand.Text()}
	return callLeader(ctx, s.saving, 0, req)
}

// callLeader makes a long call, which fails if the shard is without a leader for a minute.
func callLeader[Req, Resp any](ctx context.Context, m *rpc.Method[Req, Resp], shard int, req Req) (resp Resp, _ error) {
	for {
		began := time.Now()
		answers, err := m.CallAvailable(ctx, map[int]Req{shard: req}, patience)
		if resp, answered := answers[shard]; answered || err != nil {
			return resp, err
		} else if time.Since(began) < patience+time.Second { // Otherwise a leader has worked on it between two refusals.
			return resp, errStopped
		}
	}
}

// save runs on the first shard's leader. Its successor goes on with the same backup.
func (s *Source) save(ctx context.Context, _ int, req saveRequest) (saved Saved, err error) {
	lead := s.cluster.Replicas().Lead(0)
	if lead == nil {
		return saved, replica.ErrNotLeader
	}
	ctx, cancel := syncx.Within(ctx, lead.Context())
	defer func() {
		if cancel(); err != nil && lead.Context().Err() != nil {
			err = replica.ErrNotLeader
		}
	}()
	if err := s.oneBackup.Acquire(ctx, 1); err != nil {
		return saved, err
	}
	defer s.oneBackup.Release(1)
	a, err := s.archive(ctx, req.To)
	if err != nil {
		return saved, err
	} else if err := s.claim(ctx, a); err != nil {
		return saved, err
	}
	m, err := newestOf(ctx, a)
	if err != nil {
		return saved, err
	}
	previous := m.Began
	if req.Order == "" || m.Order != req.Order {
		if m, err = s.uploadAll(ctx, a, m, req); err != nil {
			return saved, err
		} else if err := lead.Confirm(ctx); err != nil {
			return saved, err
		} else if err := s.claim(ctx, a); err != nil { // A successor would have swept the parts.
			return saved, err
		} else if err := finishLast(ctx, a, m); err != nil {
			return saved, err
		}
	}
	saved = Describe(a, m)
	s.log.Info("backed up", "to", saved.Address, "bytes", saved.Bytes, "seconds", saved.Seconds)
	var expired time.Time
	if a.Address == s.schedule.To {
		expired = s.expiredBefore(previous)
	}
	if err = errors.Join(a.Conclude(ctx, m.ID), a.Sweep(ctx, m.ID, expired, m.ID)); !expired.IsZero() {
		s.note(func(st *Status) { st.SweepError = textOf(err) })
	}
	if err != nil {
		return saved, fmt.Errorf("%s is whole, but what is no longer needed could not be deleted: %w", saved.Address, err)
	}
	return saved, nil
}

// finishLast writes a manifest. If a salvage has ended meanwhile, and so has a higher ID, it writes a second above that.
func finishLast(ctx context.Context, a *archive.Archive, m *archive.Manifest) error {
	if err := a.Finish(ctx, m); err != nil {
		return err
	} else if _, err := a.IDsWith(ctx, m.ID); err != nil {
		return err
	}
	newest, err := newestOf(ctx, a)
	if err != nil || newest.ID <= m.ID || newest.Loss == nil || newest.Cluster != m.Cluster {
		return err
	}
	m.Previous = newest.ID
	if m.ID, err = a.Reserve(ctx, newest.ID.Next()); err != nil {
		return err
	}
	return a.Finish(ctx, m)
}

// begin returns the backup that was interrupted, if that is the one asked for, and else a new one.
func (s *Source) begin(ctx context.Context, a *archive.Archive, newest archive.ID, order string) (archive.Begun, error) {
	now := s.date().UTC()
	b, err := a.Begun(ctx)
	if err != nil || b.Cluster == s.cluster.ID() && b.ID > newest && b.Order == order && (order != "" || now.Sub(b.Began).Abs() < resumeWithin) {
		return b, err
	} else if b.ID > newest {
		if err := a.Sweep(ctx, newest, time.Time{}, archive.IDAt(now.Add(-archive.AbandonedAfter))); err != nil {
			s.log.Warn("an abandoned backup could not be deleted", "err", err)
		}
	}
	b = archive.Begun{ID: max(archive.IDAt(now), newest.Next(), b.ID.Next()), Cluster: s.cluster.ID(), Began: now, Order: order}
	return b, a.Begin(ctx, b)
}

// uploadAll lets the other shards finish when one fails, since the next try needs only that one.
func (s *Source) uploadAll(ctx context.Context, a *archive.Archive, newest *archive.Manifest, req saveRequest) (*archive.Manifest, error) {
	begun, err := s.begin(ctx, a, newest.ID, req.Order)
	if err != nil {
		return nil, err
	}
	m := &archive.Manifest{Begun: begun, Previous: newest.ID, Origin: s.cluster.Origin(), Apps: s.apps, Rewound: s.cluster.Rewound(), Shards: make([]archive.Chain, s.cluster.Shards())}
	acked, heardAt := s.acked.CallWithin(ctx, struct{}{}, ackedWait), time.Now()
	errs := make([]error, len(m.Shards))
	var wg sync.WaitGroup
	for shard := range m.Shards {
		up := uploadRequest{To: a.Address, Begun: begun, Dump: dumpRequest{Acked: math.MaxUint64}}
		if !req.Whole && newest.Cluster == begun.Cluster && shard < len(newest.Shards) {
			if base := newest.Shards[shard]; len(base) < mostParts && begun.Began.Sub(base[0].Began).Abs() < s.schedule.wholeEvery() {
				up.Base = base
			}
		}
		wg.Go(func() {
			errs[shard] = retryShard(ctx, shard, s.log, func() (again bool, err error) {
				if upTo, heard := acked[shard]; heard {
					up.Dump = dumpRequest{Acked: upTo, Ago: time.Since(heardAt)}
				}
				m.Shards[shard], err = callLeader(ctx, s.uploading, shard, up)
				return !errors.Is(err, errStopped), err
			})
		})
	}
	wg.Wait()
	return m, cmp.Or(errs...)
}
