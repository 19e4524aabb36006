package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/larkfeed/atmirror/internal/backup/archive"
	"github.com/larkfeed/atmirror/internal/bucket"
	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/replica"
)

// checkedAtOnce is how many shards one program reads side by side.
const checkedAtOnce = 8

// Stored is a backup in an archive.
type Stored struct {
	*archive.Archive
	Manifest *archive.Manifest
}

// OpenStored reads the manifest at an address, or the newest if that is an archive's.
func OpenStored(ctx context.Context, open bucket.Opener, address string) (*Stored, error) {
	folder, id := archive.SplitAddress(address)
	a, err := archive.Open(ctx, open, folder)
	if err == nil && id == "" {
		id, err = a.Newest(ctx)
	}
	if err != nil {
		return nil, err
	}
	m, err := a.Manifest(ctx, id)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("there is no finished backup at %s", address)
	}
	return &Stored{a, m}, err
}

func infoOf(m *archive.Manifest) (info Info, err error) {
	info = Info{Cluster: m.Cluster, Origin: m.Origin, Shards: len(m.Shards), Apps: m.Apps, Began: m.Began, Rewound: m.Rewound}
	for shard, chain := range m.Shards {
		if info.ShardsBegan = append(info.ShardsBegan, chain.Last().Began); chain.Last().Short {
			info.Short = append(info.Short, shard)
		}
		info.DataFormat = max(info.DataFormat, chain.Last().DataFormat) // The version may have been raised midway.
	}
	if m.Loss != nil {
		err = json.Unmarshal(m.Loss, &info.Loss)
	}
	return info, err
}

func (s *Stored) eachShard(ctx context.Context, atOnce int, fn func(context.Context, int, archive.Chain) error) error {
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(atOnce)
	for shard, chain := range s.Manifest.Shards {
		g.Go(func() error {
			if err := fn(ctx, shard, chain); err != nil {
				return fmt.Errorf("shard %d: %w", shard, err)
			}
			return nil
		})
	}
	return g.Wait()
}

// Verify reads all that a restore would.
func (s *Stored) Verify(ctx context.Context) error {
	return s.eachShard(ctx, checkedAtOnce, func(ctx context.Context, shard int, chain archive.Chain) error {
		return writeStoredShard(ctx, io.Discard, s.Archive, shard, chain)
	})
}

// writeStoredShard ends the dump only once every checksum has held.
func writeStoredShard(ctx context.Context, w io.Writer, a *archive.Archive, shard int, chain archive.Chain) error {
	all := readParts(ctx, a, chain)
	defer all.close()
	dumps, err := all.dumps(shard)
	if err != nil {
		return err
	}
	return dumps[len(dumps)-1].Rewrite(w, func(write func([]byte) error) error {
		if err := wholeRows(dumps)(write); err != nil {
			return err
		}
		return all.each((*archive.PartReader).Check)
	})
}

// BeginRestore refuses a backup of which a piece is missing. Each node checks the content as it loads its shards.
func (s *Stored) BeginRestore(ctx context.Context) (*Restoring, error) {
	info, err := infoOf(s.Manifest)
	if err = errors.Join(err, checkFormat(info)); err != nil {
		return nil, err
	}
	return &Restoring{info: info, stored: s}, s.eachShard(ctx, checkedAtOnce, func(ctx context.Context, shard int, chain archive.Chain) error {
		stored, err := s.Stored(ctx, shard)
		if err == nil && !stored.Has(chain) {
			return fmt.Errorf("%w: some of its objects are missing or cut short", archive.ErrDamaged)
		}
		return err
	})
}

type loadRequest struct {
	From  string
	Shard int
	Chain archive.Chain
}

// loader has nodes load shards from an archive.
type loader = rpc.NodeMethod[loadRequest, struct{}]

// registerLoader must be called on every node, before its cluster starts.
func registerLoader(c *cluster.Cluster, open bucket.Opener) *loader {
	turns := semaphore.NewWeighted(shardsAtOnce)
	c.Calls().KeepErrors(replica.ErrExists)
	return rpc.RegisterNode(c.Calls(), "backup.load", func(ctx context.Context, req loadRequest) (struct{}, error) {
		return struct{}{}, req.pipeTo(ctx, open, turns, c.ImportHere)
	})
}

func (req loadRequest) pipeTo(ctx context.Context, open bucket.Opener, turns *semaphore.Weighted, load func(context.Context, int, io.Reader) error) error {
	a, err := archive.Open(ctx, open, req.From)
	if err != nil {
		return err
	} else if err := turns.Acquire(ctx, 1); err != nil {
		return err
	}
	defer turns.Release(1)
	ctx, cancel := context.WithCancel(ctx)
	stream := Piped(func(w io.Writer) error { return writeStoredShard(ctx, w, a, req.Shard, req.Chain) })
	defer stream.Close()
	defer cancel()
	return load(ctx, req.Shard, stream)
}

func (s *Stored) load(ctx context.Context, c *cluster.Cluster, nodes *loader, log *slog.Logger) error {
	var done atomic.Int64
	return s.eachShard(ctx, -1, func(ctx context.Context, shard int, chain archive.Chain) error {
		err := c.ImportBy(ctx, shard, func(ctx context.Context, node cluster.NodeID) error {
			return nodes.CallEach(ctx, []cluster.NodeID{node}, func(cluster.NodeID) loadRequest { return loadRequest{s.Address, shard, chain} })[0].Err
		})
		if err == nil {
			log.Info("restoring", "loaded", done.Add(1), "of", len(s.Manifest.Shards))
		}
		return err
	})
}
