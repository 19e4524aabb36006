// Package backup saves a running cluster to a file or an archive, and founds a new cluster from one.
//
// A backup is whole, or holds the changes since another, its base. Package store says which rows a shard's part has.
// A node leaves out the records and the apps' rows that the base has. Whoever saves the rest has the base at hand, and also
// takes out the small rows that have not changed. For a file that is the command: see [Chain]. For an archive it is the node.
package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/semaphore"

	"github.com/larkfeed/atmirror/internal/backup/archive"
	"github.com/larkfeed/atmirror/internal/clock"
	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/peer"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/layers"
	"github.com/larkfeed/atmirror/internal/store/shardbackup"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	// tries is how often one shard is begun before a backup gives up.
	tries = 5
	// patience is how long a backup waits for a shard to have a leader.
	patience = time.Minute
	// healWait is the first pause after a shard's copy has proved damaged. Each is three times the last.
	healWait = 2 * time.Second
	// fullWait is how long a whole backup waits for a shard with full disks to write, or to find another leader.
	fullWait = time.Second
	// ackedWait is how long a backup waits at its start to hear where the shards' acks stand.
	ackedWait = 5 * time.Second
)

var (
	errDamaged = errors.New("the copy that was read is damaged")
	errFull    = errors.New("its disks are full, so the logs cannot be cleared of deleted accounts first: free some space, or add --salvage to copy them as they are")
	errStopped = errors.New("it has taken no write for a minute: if it has no leader or its disks are full, and that cannot be mended, add --salvage")
	// errLeadMoved does not count as a try. The wait for an erasure, which comes before the copy, can outlast many leads.
	errLeadMoved = errors.New("its lead moved before the copy began")
)

// Leaders is what a backup needs of the shards that this node leads.
type Leaders interface {
	// Acked returns the position up to which every consumer has acked the shard's change log.
	Acked(ctx context.Context, shard int) (uint64, error)
	// AwaitErasure returns once the shard's logs have nothing that they need not keep of the repos purged up to a position.
	// The acks have stood there since a time, if that is not zero.
	AwaitErasure(ctx context.Context, shard int, upTo uint64, since time.Time) error
	// Commit puts what fn writes through the shard's log, and waits until it is applied.
	Commit(ctx context.Context, shard int, fn func(*layers.Stack, *store.Writes)) error
	// MergeOrders and OrdersSince are those of the shard's leader.
	MergeOrders(ctx context.Context, shard int, list []orders.Order) error
	OrdersSince(ctx context.Context, shard, earlier int) (list []orders.Order, count int, _ error)
	// NoteSchedule and OthersFolder are those of package settings.
	NoteSchedule(ctx context.Context) error
	OthersFolder(ctx context.Context) (string, error)
}

// Source is a node's part in making backups.
type Source struct {
	cluster *cluster.Cluster
	leaders Leaders
	apps    []string
	log     *slog.Logger
	wall    *clock.Wall

	acked     *rpc.Method[struct{}, uint64]
	dump      *rpc.Stream[dumpRequest]
	survey    *rpc.NodeMethod[int, *shardbackup.Survey]
	salvage   *rpc.Stream[shardbackup.Salvage]
	saving    *rpc.Method[saveRequest, Saved]
	uploading *rpc.Method[uploadRequest, archive.Chain]
	listing   listCalls
	forking   *rpc.NodeMethod[forkRequest, struct{}]
	common    *rpc.Method[struct{}, shardbackup.Common]
	erasure   *rpc.Method[remainsRequest, time.Time]

	schedule               Schedule
	serves                 atomic.Bool
	opened                 atomic.Pointer[archive.Archive]
	oneBackup, uploadTurns *semaphore.Weighted
	uploads                sync.Map // uploadKey -> *upload
	lists                  sync.Map // shard -> *listed

	mu     sync.Mutex
	status Status
}

type dumpRequest struct {
	Note  []byte // the base's, if there is one
	Acked uint64 // when the backup began
	// Ago is how long it has known that, or 0. A new leader would otherwise begin the acks' grace anew.
	Ago  time.Duration
	Mark string // see [archive.Part]
}

// Register must be called on every node, before its cluster starts.
func Register(c *cluster.Cluster, leaders Leaders, apps []string, schedule Schedule, wall *clock.Wall, log *slog.Logger) *Source {
	s := &Source{cluster: c, leaders: leaders, apps: apps, log: log, wall: wall, schedule: schedule.withDefaults()}
	s.oneBackup, s.uploadTurns = semaphore.NewWeighted(1), semaphore.NewWeighted(shardsAtOnce)
	s.acked = rpc.Register(c.Calls(), "backup.acked", rpc.Leader, func(ctx context.Context, shard int, _ struct{}) (uint64, error) {
		return leaders.Acked(ctx, shard)
	})
	s.dump = rpc.RegisterStream(c.Calls(), "backup.export", rpc.Leader, s.serveDump)
	s.registerSalvage()
	s.registerForks()
	s.saving = rpc.Register(c.Calls(), "backup.save", rpc.Leader, s.save)
	s.uploading = rpc.Register(c.Calls(), "backup.upload", rpc.Leader, s.serveUpload)
	s.registerLists()
	s.erasure = rpc.Register(c.Calls(), "backup.erasure", rpc.Leader, s.heldUntil)
	registerLoader(c, schedule.Open)
	c.Calls().KeepErrors(shardbackup.ErrUnknownBase, errDamaged, errStopped)
	return s
}

// Base asks for the changes since a backup.
type Base struct {
	Reference
	Cluster string   `json:"cluster"`
	Notes   [][]byte `json:"notes"` // by shard
}

// Write writes every shard to w while the cluster runs, or its changes if there is a base. Each shard is copied
// at one moment, with all that was committed to it before the call; shards are copied one after another. A shard
// whose node fails midway is begun again. A stream that ends early lacks its final checksum, and is refused.
func (s *Source) Write(ctx context.Context, w io.Writer, base *Base) error {
	info := s.describe()
	notes := make([][]byte, info.Shards)
	if base != nil {
		if base.Cluster != info.Cluster || len(base.Notes) != info.Shards {
			return fmt.Errorf("the base is of another cluster, or from before a restore: %w", shardbackup.ErrUnknownBase)
		}
		info.Base, notes = &base.Reference, base.Notes
	}
	// Each ack of a purge has a grace. A backup that waited for later acks too would wait in one shard after another.
	acked := s.acked.CallWithin(ctx, struct{}{}, ackedWait)
	heardAt, tried := slices.Repeat([]time.Time{time.Now()}, info.Shards), -1
	return write(ctx, w, info, s.log, func(ctx context.Context, shard int) (io.ReadCloser, error) {
		upTo, heard := acked[shard]
		if !heard && tried == shard { // It has had a leader since.
			var err error
			if upTo, err = s.acked.Call(ctx, shard, struct{}{}); err != nil {
				return nil, err
			}
			acked[shard], heardAt[shard], heard = upTo, time.Now(), true
		}
		if tried = shard; !heard {
			return s.dump.Open(ctx, shard, dumpRequest{Note: notes[shard], Acked: math.MaxUint64})
		}
		return s.dump.Open(ctx, shard, dumpRequest{Note: notes[shard], Acked: upTo, Ago: time.Since(heardAt[shard])})
	})
}

func (s *Source) describe() Info {
	c := s.cluster
	format := func() int { return c.Versions().Oldest }
	return Info{
		DataFormat: format(), formatNow: format, Short: s.shortShards(), shortNow: s.shortShards,
		Cluster: c.ID(), Origin: c.Origin(), Shards: c.Shards(), Apps: s.apps, Began: time.Now().UTC(), Rewound: c.Rewound(),
	}
}

type dumpOpener func(ctx context.Context, shard int) (io.ReadCloser, error)

func write(ctx context.Context, w io.Writer, info Info, log *slog.Logger, open dumpOpener) error {
	out := newWriter(w, info)
	for shard := range info.Shards {
		err := retryShard(ctx, shard, log, func() (again bool, err error) {
			began, err := copyShard(ctx, shard, out, open)
			return began && out.err == nil, err
		})
		if err != nil {
			return out.fail(err)
		}
	}
	if info.formatNow != nil && info.formatNow() != info.DataFormat {
		return out.fail(ErrVersionRaised)
	} else if info.shortNow != nil && slices.ContainsFunc(info.shortNow(), func(shard int) bool { return !slices.Contains(info.Short, shard) }) {
		return out.fail(errLossAccepted)
	}
	return out.finish()
}

func retryShard(ctx context.Context, shard int, log *slog.Logger, copyShard func() (again bool, err error)) error {
	for try, wait := 1, healWait; ; try++ {
		again, err := copyShard()
		if err == nil {
			return nil
		} else if errors.Is(err, errLeadMoved) {
			try--
		}
		if !again || try == tries || ctx.Err() != nil {
			return fmt.Errorf("backing up shard %d: %w", shard, err)
		}
		log.Warn("a shard's backup begins again", "shard", shard, "err", err)
		if errors.Is(err, errDamaged) { // The read has reported that, and a sound copy is about to take over.
			syncx.Sleep(ctx, wait)
			wait *= 3
		}
	}
}

// openPatiently gives a shard a minute to begin its dump.
func openPatiently(ctx context.Context, shard int, open dumpOpener) (io.ReadCloser, error) {
	ctx, cancel := context.WithCancel(ctx)
	impatience := time.AfterFunc(patience, cancel)
	r, err := open(ctx, shard)
	if !impatience.Stop() && err != nil {
		return nil, errStopped
	}
	return r, err
}

func copyShard(ctx context.Context, shard int, out *writer, open dumpOpener) (began bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r, err := openPatiently(ctx, shard, open)
	if err != nil {
		return false, err
	}
	defer r.Close()
	return true, out.shard(func() error {
		n, err := io.CopyBuffer(out, r, make([]byte, maxFrame))
		if n == 0 && (rpc.IsRetry(err) || errors.Is(err, peer.ErrUnreachable)) {
			return fmt.Errorf("%w: %w", errLeadMoved, err)
		}
		return err
	})
}

func (s *Source) serveDump(ctx context.Context, shard int, req dumpRequest, w io.Writer) (err error) {
	var since time.Time
	if req.Ago > 0 {
		since = time.Now().Add(-req.Ago)
	}
	host := s.cluster.Replicas()
	lead := host.Lead(uint16(shard))
	if lead == nil || s.cluster.Recovered(shard).Closed {
		return replica.ErrNotLeader
	} else if err := lead.Confirm(ctx); err != nil {
		return err
	} else if err := s.awaitWhole(ctx, shard); err != nil {
		return err
	}
	var base *shardbackup.Note
	if len(req.Note) > 0 {
		if err := s.read(shard, func(v store.View) (err error) { base, err = shardbackup.Base(v, req.Note); return err }); err != nil {
			return err
		}
	}
	beginning, begun := context.WithCancel(ctx)
	defer begun()
	go func() {
		for base == nil && syncx.Sleep(beginning, fullWait) {
			if host.Health().DiskFull || lead.WaitsForRoom() {
				begun()
			}
		}
	}()
	err = s.leaders.Commit(beginning, shard, func(stack *layers.Stack, w *store.Writes) { stack.BeginBackup(w, base.Layers()) })
	if err != nil && beginning.Err() != nil && ctx.Err() == nil {
		return s.writeFull(ctx, shard, w)
	} else if begun(); err != nil {
		return err
	} else if _, err := w.Write(nil); err != nil { // This ends the caller's wait for a leader.
		return err
	} else if err := s.leaders.AwaitErasure(ctx, shard, req.Acked, since); err != nil {
		return err
	}
	return s.writeShard(ctx, shard, base, w, func(b *shardbackup.Backup) error {
		return s.leaders.Commit(ctx, shard, func(_ *layers.Stack, w *store.Writes) {
			if b.Record(w); req.Mark != "" {
				w.NoteUpload(req.Mark)
			}
		})
	})
}

// writeFull copies a shard that can take no write. Nothing records that backup, so it cannot be a base.
func (s *Source) writeFull(ctx context.Context, shard int, w io.Writer) error {
	err := s.read(shard, func(v store.View) error {
		retired, retiredErr := v.Retired()
		erasures, erasuresErr := v.Erasures(math.MaxInt64, 1)
		if len(retired)+len(erasures) > 0 {
			return errFull
		}
		return errors.Join(retiredErr, erasuresErr)
	})
	if err != nil {
		return err
	}
	err = s.writeShard(ctx, shard, nil, w, func(*shardbackup.Backup) error { return nil })
	if errors.Is(err, errDamaged) {
		return fmt.Errorf("%w; full disks keep it from healing, so free some space, or add --salvage to do without those records", err)
	}
	return err
}

// read shows fn this node's replica.
func (s *Source) read(shard int, fn func(store.View) error) error {
	view, err := s.cluster.Replicas().View(uint16(shard))
	if err != nil {
		return err
	}
	defer view.Close()
	return fn(store.View{Shard: store.Shard(shard), Reader: view})
}

// readCurrent first confirms a lead, which may be nil. A shard that is being recovered may lack exclusions, and counts as not led.
func (s *Source) readCurrent(ctx context.Context, lead *replica.Lead, shard int, fn func(store.View) error) error {
	if lead == nil || s.cluster.Recovered(shard).Closed {
		return replica.ErrNotLeader
	} else if err := lead.Confirm(ctx); err != nil {
		return err
	}
	return s.read(shard, fn)
}

// writeShard calls planned before it writes.
func (s *Source) writeShard(ctx context.Context, shard int, base *shardbackup.Note, w io.Writer, planned func(*shardbackup.Backup) error) error {
	err := s.cluster.Replicas().Dump(ctx, uint16(shard), w, func(ctx context.Context, view *pebble.Snapshot) (replica.Rows, error) {
		b, err := shardbackup.New(store.View{Shard: store.Shard(shard), Reader: view}, base)
		if err != nil {
			return nil, err
		}
		return func(write func([]byte) error) error { return b.Write(chunksOf(ctx, view), write) }, planned(b)
	})
	if store.IsDamage(err) {
		return fmt.Errorf("%w: %w", errDamaged, err)
	}
	return err
}

func chunksOf(ctx context.Context, view *pebble.Snapshot) shardbackup.ScanFunc {
	return func(lo, hi []byte, fn func([]byte) error) error { return replica.ReadChunks(ctx, view, lo, hi, fn) }
}
