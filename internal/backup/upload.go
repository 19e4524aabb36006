package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/batchrepr"

	"github.com/larkfeed/atmirror/internal/backup/archive"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/shardbackup"
)

const (
	// shardsAtOnce is how many a node uploads, or loads. Each upload holds about 65 MB.
	shardsAtOnce = 3
	// unwantedAfter is how long an upload goes on while nobody waits for it. So a change of the first shard's leader costs no other shard its work.
	unwantedAfter = 20 * time.Second
)

type uploadRequest struct {
	To    string
	Begun archive.Begun
	Base  archive.Chain // or nil
	Dump  dumpRequest
}

type uploadKey struct {
	to    string
	id    archive.ID
	shard int
}

// upload is a shard on its way.
type upload struct {
	unwanted *time.Timer
	done     chan struct{}
	chain    archive.Chain
	err      error
}

func (s *Source) serveUpload(ctx context.Context, shard int, req uploadRequest) (archive.Chain, error) {
	key, asked := uploadKey{req.To, req.Begun.ID, shard}, time.Now()
	if running, found := s.uploads.Load(key); found {
		return running.(*upload).await(ctx)
	} else if err := s.uploadTurns.Acquire(ctx, 1); err != nil {
		return nil, err
	} else if req.Dump.Ago > 0 {
		req.Dump.Ago += time.Since(asked)
	}
	detached, cancel := context.WithCancel(context.Background())
	u := &upload{unwanted: time.NewTimer(unwantedAfter), done: make(chan struct{})}
	s.uploads.Store(key, u)
	go func() {
		defer cancel()
		select {
		case <-u.done:
		case <-u.unwanted.C:
		case <-s.cluster.Done():
		}
	}()
	go func() {
		if u.chain, u.err = s.upload(detached, shard, req); rpc.IsRetry(u.err) || u.err != nil && detached.Err() != nil {
			u.err = rpc.ErrRetry
		}
		s.uploads.CompareAndDelete(key, u)
		s.uploadTurns.Release(1)
		close(u.done)
	}()
	return u.await(ctx)
}

func (u *upload) await(ctx context.Context) (archive.Chain, error) {
	for {
		u.unwanted.Reset(unwantedAfter)
		select {
		case <-u.done:
			return u.chain, u.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(unwantedAfter / 10):
		}
	}
}

// upload sends the shard whole if the base will not do.
func (s *Source) upload(ctx context.Context, shard int, req uploadRequest) (archive.Chain, error) {
	if s.cluster.Replicas().Lead(uint16(shard)) == nil {
		return nil, replica.ErrNotLeader
	}
	a, err := s.archive(ctx, req.To)
	if err != nil {
		return nil, err
	}
	stored, err := a.Stored(ctx, shard)
	if err != nil {
		return nil, err
	}
	chain, err := a.Finished(ctx, stored, req.Begun.ID)
	if chain != nil || err != nil {
		return chain, err
	} else if req.Base != nil {
		if err = archive.ErrDamaged; stored.Has(req.Base) {
			chain, err = s.uploadPart(ctx, a, shard, req)
		}
		if !errors.Is(err, archive.ErrDamaged) && !errors.Is(err, replica.ErrDumpDamaged) && !errors.Is(err, shardbackup.ErrUnknownBase) {
			return chain, err
		}
		s.log.Warn("a shard is backed up whole, since its last backup is no base", "shard", shard, "because", err)
	}
	req.Base = nil
	return s.uploadPart(ctx, a, shard, req)
}

func (s *Source) uploadPart(ctx context.Context, a *archive.Archive, shard int, req uploadRequest) (_ archive.Chain, err error) {
	if req.Base != nil {
		if err = checkBase(ctx, a, req.Base); err != nil {
			return nil, err
		}
		last := readParts(ctx, a, req.Base[len(req.Base)-1:])
		req.Dump.Note, err = noteOf(last[0], shard)
		if last.close(); err != nil {
			return nil, err
		}
	}
	var header store.Header // The dump, which comes later, knows no fewer erasures.
	if err := s.read(shard, func(v store.View) (err error) { header, err = v.Header(); return err }); err != nil {
		return nil, err
	}
	req.Dump.Mark = rand.Text()
	stream, err := openPatiently(ctx, shard, func(ctx context.Context, shard int) (io.ReadCloser, error) {
		return s.dump.OpenOn(ctx, s.cluster.Node(), shard, req.Dump)
	})
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	short := s.cluster.Recovered(shard).Short()
	now, err := replica.ReadDump(stream, uint16(shard))
	if err != nil {
		return nil, err
	}
	chain := append(slices.Clip(req.Base), archive.Part{
		Dir: archive.NewDir(shard, req.Begun.ID), Began: req.Begun.Began, Erased: s.erasureOf(header, header.Erasures),
		Mark: req.Dump.Mark, Applied: now.Applied(), DataFormat: s.describe().DataFormat, Short: short, Checked: req.Begun.Began,
	})
	return chain, writePart(ctx, a, chain, now, stream)
}

// checkBase reads a chain through, since its damage would spoil each backup that builds on it.
func checkBase(ctx context.Context, a *archive.Archive, base archive.Chain) error {
	all := readParts(ctx, a, base)
	defer all.close()
	return all.each((*archive.PartReader).Check)
}

// writePart stores a dump as a chain's last part, without the small rows that the earlier ones have. rest is what now reads from.
func writePart(ctx context.Context, a *archive.Archive, chain archive.Chain, now *replica.DumpReader, rest io.Reader) error {
	bases := readParts(ctx, a, chain[:len(chain)-1])
	defer bases.close()
	old, err := bases.dumps(int(now.Group))
	if err != nil {
		return err
	}
	rows := replica.Rows(now.Each)
	if len(old) > 0 {
		rows = changesSince(old, now)
	}
	return a.WritePart(ctx, chain, func(w io.Writer, cut func() error) error {
		err := now.Rewrite(w, func(write func([]byte) error) error {
			return rows(func(batch []byte) error {
				if err := write(batch); err != nil || len(batch) > batchrepr.HeaderLen {
					return err
				}
				return errors.Join(bases.each((*archive.PartReader).CheckSmall), cut())
			})
		})
		if err == nil {
			_, err = io.Copy(io.Discard, rest) // The dump may yet be taken back.
		}
		return err
	})
}

// parts reads a chain.
type parts []*archive.PartReader

func readParts(ctx context.Context, a *archive.Archive, chain archive.Chain) (all parts) {
	for _, p := range chain {
		all = append(all, a.ReadPart(ctx, p))
	}
	return all
}

func (all parts) each(fn func(*archive.PartReader) error) error {
	for _, r := range all {
		if err := fn(r); err != nil {
			return err
		}
	}
	return nil
}

func (all parts) dumps(shard int) (dumps []*replica.DumpReader, err error) {
	err = all.each(func(r *archive.PartReader) error {
		dump, err := replica.ReadDump(r, uint16(shard))
		dumps = append(dumps, dump)
		return err
	})
	return dumps, err
}

func (all parts) close() {
	for _, r := range all {
		r.Close()
	}
}
