package erasure

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/larkfeed/atmirror/internal/crashpoint"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/layers"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	// lookEvery spaces a node's questions to the shards, unless it is asked for a report.
	lookEvery = 30 * time.Second
	// shardPatience keeps a shard without a leader from holding up the others' erasures.
	shardPatience = 2 * time.Second
	// downloadPatience is how long a wipe waits for the downloads of repos that are under way.
	downloadPatience = 5 * time.Second
	// retryAfter is the rest after a wipe that has failed.
	retryAfter = 10 * time.Second

	// passPatience is how long the log keeps entries for absent replicas while a pass with no erasure waits for their files.
	passPatience = 12 * time.Hour

	notBegun  = "its turn"
	rewriting = "its data files to be written anew"
)

// The store's files are new and the Raft log's are not: the next start must go on, and report nothing as done before.
var midway = crashpoint.New("wipe-midway")

var (
	errBehind   = errors.New("its copy of a shard to catch up")
	errUnmerged = errors.New("the apps' rows could not be merged, as when the disk lacks room")
)

func (s *Service) watch(ctx context.Context) {
	for rest := time.Duration(0); pause(ctx, rest, s.asked); {
		err := s.wipe(ctx)
		rest = lookEvery
		switch {
		case err == nil || ctx.Err() != nil:
			s.waitingFor.Store(notBegun)
		case errors.Is(err, errBehind):
			s.waitingFor.Store(errBehind.Error())
			rest = time.Second
		case errors.Is(err, layers.ErrUndated):
			s.waitingFor.Store(layers.ErrUndated.Error())
			syncx.Sleep(ctx, retryAfter)
			rest = 0
		default:
			s.cfg.Logger.Error("could not take an erased account off the disk, and will try again", "err", err)
			s.waitingFor.Store("another try, because " + err.Error())
			syncx.Sleep(ctx, retryAfter)
		}
	}
}

// wipe carries on with the wipe in hand, or makes one for all the erasures that it can serve.
func (s *Service) wipe(ctx context.Context) (leftOut error) {
	w := pebbledb.ReadWipes(s.cfg.DB)
	if len(w.Doing) == 0 {
		if leftOut = s.plan(ctx, &w); len(w.Doing) == 0 {
			return leftOut
		}
		s.waitingFor.Store("reads that began before, such as a backup")
		stop := s.recallDownloads(ctx)
		err := s.cfg.Eraser.BeginWipe(ctx, s.cfg.DB, w)
		if stop(); err != nil {
			return err
		}
		s.passDue.Raise()
	}
	if err := s.finish(ctx); err != nil {
		return err
	}
	s.asked.Raise() // More may have been erased meanwhile.
	return leftOut
}

// recallDownloads has them let go of the files that they hold, ever more rarely, until it is stopped.
func (s *Service) recallDownloads(ctx context.Context) (stop context.CancelFunc) {
	ctx, stop = context.WithCancel(ctx)
	go func() {
		for waits := syncx.Doubling(downloadPatience, time.Minute); syncx.Sleep(ctx, waits.NextBackOff()); {
			s.cfg.Views.Recall()
		}
	}()
	return stop
}

// plan sets w.Doing to the erasures that the disk has yet to be rid of, once no live row holds anything of them.
func (s *Service) plan(ctx context.Context, w *pebbledb.Wipes) (leftOut error) {
	counts := s.counts.CallWithin(ctx, struct{}{}, shardPatience) // Shards that do not answer are asked again.
	w.Doing = map[int]uint32{}
	s.noteDate(counts)
	for shard, count := range counts {
		if err := s.dropAppRows(ctx, w, erasure{shard, count}); err != nil {
			leftOut = errors.Join(leftOut, err)
		} else if count != w.Done[shard] { // After a loss, a lower one may count other erasures.
			w.Doing[shard] = count
		}
	}
	if len(w.Doing) > 0 {
		s.waitingFor.Store("a merge of the node's index")
		if done, err := s.cfg.Merger.CleanseIndex(ctx, s.date); !done {
			w.Doing, leftOut = nil, errors.Join(leftOut, cmp.Or(err, errUnmerged))
		}
	}
	if !errors.Is(leftOut, layers.ErrUndated) {
		s.datedCounts = nil // After a loss, the same counts may be of later erasures.
	}
	s.unmerged.Store(errors.Is(leftOut, errUnmerged))
	return leftOut
}

// noteDate keeps to the first date that was heard after these erasures, so that a slow clock reaches it.
func (s *Service) noteDate(counts map[int]uint32) {
	if s.cfg.Wall.Heard().IsZero() {
		s.date, s.datedCounts = time.Time{}, nil
	} else if !maps.Equal(counts, s.datedCounts) {
		s.date, s.datedCounts = s.cfg.Wall.Agreed(), counts
	}
}

// erasure is a shard's erasures up to a number.
type erasure struct {
	Shard int
	Count uint32
}

// holdsRows reports whether the node may have live rows from before an erasure. A snapshot can bring them back.
func (s *Service) holdsRows(e erasure) bool {
	local := store.View{Shard: store.Shard(e.Shard), Reader: s.cfg.DB}
	if _, held := s.cfg.Cluster.Replicas().Status(uint16(e.Shard)); !held {
		header, err := local.Header()
		return e.Count > 0 && (header.Format != 0 || err != nil) // A replica that has left is being deleted.
	}
	dropped, _ := local.ErasuresDropped() // It is 0 if it cannot be read.
	return dropped < e.Count
}

func (s *Service) dropAppRows(ctx context.Context, w *pebbledb.Wipes, e erasure) error {
	if !s.holdsRows(e) {
		return nil
	}
	shard := store.Shard(e.Shard)
	guard, err := s.cfg.Merger.Hold(shard)
	header, _ := store.View{Shard: shard, Reader: s.cfg.DB}.Header() // The scrub deals with one that cannot be read.
	if err != nil || header.Erasures < e.Count {
		return errBehind
	}
	if dropped, _ := (store.View{Shard: shard, Reader: s.cfg.DB}).ErasuresDropped(); dropped < w.Done[e.Shard] {
		w.Done[e.Shard] = dropped
		if err := w.SaveDone(s.cfg.DB); err != nil {
			return err
		}
	}
	s.waitingFor.Store("a merge of the apps' rows")
	merged, err := s.cfg.Merger.DropPurged(ctx, shard)
	if merged {
		merged, err = s.cfg.Merger.DropLapsed(ctx, shard, s.date)
	}
	if err != nil {
		return err
	} else if !merged {
		return fmt.Errorf("in shard %d %w", shard, errUnmerged)
	}
	if guard(func() error { return store.SetErasuresDropped(s.cfg.DB, shard, e.Count) }) != nil {
		return errBehind
	}
	return nil
}

// finish sees the saved wipe through.
func (s *Service) finish(ctx context.Context) error {
	db := s.cfg.DB
	w := pebbledb.ReadWipes(db)
	s.waitingFor.Store(rewriting)
	if err := s.cfg.Eraser.AwaitPass(ctx, db, w, s.recallDownloads); ctx.Err() != nil {
		return ctx.Err()
	} else if err != nil {
		return errors.Join(err, w.SaveDone(db))
	}
	midway.Hit()
	shredded := s.shredLog(s.cfg.Patience, true)
	s.waitingFor.Store("its store's manifest to be replaced")
	if err := s.cfg.Eraser.RenewManifest(ctx, db); err != nil {
		return err
	}
	for {
		s.waitingFor.Store("its Raft log, which a node that is down or being rebuilt may need")
		select {
		case <-shredded:
		case <-ctx.Done():
			return ctx.Err()
		}
		s.waitingFor.Store(rewriting)
		if done, err := s.cfg.Eraser.AwaitFiles(ctx, db, s.passDue.Raise, s.recallDownloads); ctx.Err() != nil {
			return ctx.Err()
		} else if err != nil {
			return errors.Join(err, w.SaveDone(db))
		} else if done {
			break
		}
		// An entry that was on its way names one of the old files.
		shredded = s.shredLog(s.cfg.Patience, true)
	}
	maps.Copy(w.Done, w.Doing)
	s.cfg.Logger.Info("the erased accounts have left this node's disk")
	return w.SaveDone(db)
}

// shredLog has the Raft log's files replaced, and closes the channel then. Unless afresh is set, one that is under way will do.
func (s *Service) shredLog(patience time.Duration, afresh bool) <-chan struct{} {
	s.shredding.Lock()
	defer s.shredding.Unlock()
	select {
	case <-s.shredded:
	default:
		if s.shredded != nil && !afresh {
			return s.shredded
		}
	}
	s.shredded = s.cfg.Cluster.Replicas().ShredLog(time.Now().Add(patience))
	return s.shredded
}
