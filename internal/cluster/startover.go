package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/cluster/peer"
	"github.com/larkfeed/atmirror/internal/datadir"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// A member whose data store is too damaged to start with replaces its own disk, once its peers show that every
// group has a working majority without it. It notes their addresses first, so that the empty node joins them and
// never founds a cluster, whatever its settings say. The note itself deletes nothing: by a later start the peers' word is old.

const (
	spareMethod   = "cluster.spare"
	startOverFile = "start-over.json"
	// spareWait lets the peers finish the failover from the damaged node.
	spareWait = 10 * time.Second
)

type startOver struct {
	Peers []string `json:"peers"`
}

// serveSpare returns nil if the cluster works without a member that is not running.
func (c *Cluster) serveSpare(ctx context.Context, h peer.Header, node NodeID) (struct{}, error) {
	if err := c.usable(); err != nil {
		return struct{}{}, err
	}
	p := c.survey(ctx, c.view.Load().layout, noBriefing)
	switch needed := p.needing(node); {
	case h.Cluster != p.Cluster || p.member(node) == nil:
		return struct{}{}, fmt.Errorf("%s does not know it as a member", c.addr)
	case p.reports[node] != nil:
		return struct{}{}, errors.New("another copy of it is running")
	case p.member(node).Draining: // Its successor would not be.
		return struct{}{}, errors.New("it is being drained or removed")
	case slices.ContainsFunc(p.Nodes, func(m member) bool { return m.ID != node && !m.Dead && !p.up(m.ID) }):
		return struct{}{}, errors.New("another node is down") // It may know of later members.
	case needed > 0:
		return struct{}{}, fmt.Errorf("%d replica groups have no working majority without it", needed)
	}
	return struct{}{}, nil
}

// GiveUpDisk empties the stopped node in cfg.Dir, or says why it must not.
func GiveUpDisk(ctx context.Context, cfg Config) error {
	cfg.fillDefaults()
	file, err := readNodeFile(cfg.FS, cfg.Dir)
	fileDamaged := errors.Is(err, ErrDamagedFile) // The peers refuse a cluster or a node that is misnamed.
	if err != nil && !fileDamaged {
		return err
	}
	var note startOver
	if file.Layout != nil && cfg.listens() {
		for _, m := range file.Layout.Nodes {
			if m.ID != file.Node && m.Addr != "" {
				note.Peers = append(note.Peers, m.Addr)
			}
		}
	}
	if len(note.Peers) == 0 {
		return errors.New("it knows of no other node")
	}
	conf, err := peer.TLS(cfg.Secret, cfg.OldSecret)
	if err != nil {
		return err
	}
	c := New(cfg)
	defer c.cancel(ErrClosed)
	c.calls.Pool = peer.NewPool(conf, cfg.Dial)
	defer c.calls.Pool.Close()
	ctx, cancel := context.WithTimeout(ctx, spareWait)
	defer cancel()
	for refusal := error(nil); ; {
		errs := syncx.Together(note.Peers, func(addr string) error {
			return c.calls.InvokeAt(ctx, addr, peer.Header{Versions: cfg.Versions, Cluster: file.Layout.Cluster}, spareMethod, file.Node, new(struct{}))
		})
		if i := slices.Index(errs, nil); i >= 0 {
			if fileDamaged {
				note.Peers = note.Peers[i : i+1] // Another may be no address at all.
			}
			return note.empty(cfg.FS, cfg.Dir)
		} else if ctx.Err() == nil || refusal == nil {
			refusal = errs[0]
		}
		if !syncx.Sleep(ctx, greetEvery) {
			return refusal
		}
	}
}

// FormerPeers returns the nodes to join if GiveUpDisk has emptied a directory, until that is a member again.
func FormerPeers(fsys vfs.FS, dir string) (peers []string, err error) {
	path := fsys.PathJoin(dir, startOverFile)
	if _, err := fsys.Stat(path); err != nil {
		return nil, nil // The start says what is wrong with the directory, if anything.
	}
	f, err := fsys.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	var note startOver
	if err := json.NewDecoder(f).Decode(&note); err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", path, err)
	}
	if file, err := readNodeFile(fsys, dir); err != nil {
		return nil, err
	} else if file.Layout != nil {
		return nil, fsys.Remove(path)
	}
	return note.Peers, nil
}

func (note startOver) empty(fsys vfs.FS, dir string) error {
	lock, err := fsys.Lock(fsys.PathJoin(dir, datadir.Store.Name, lockFile))
	if err != nil {
		return fmt.Errorf("another node is using %s: %w", dir, err)
	}
	defer lock.Close()
	if err := replica.WriteJSON(fsys, dir, startOverFile, note); err != nil {
		return err
	}
	for _, f := range []datadir.Folder{datadir.Store, datadir.Log} {
		if err := emptyFolder(fsys, dir, f); err != nil {
			return err
		}
	}
	return errors.Join(fsys.RemoveAll(fsys.PathJoin(dir, nodeFileName)), replica.SyncDir(fsys, dir))
}

const lockFile = "LOCK"

// emptyFolder keeps the files of others, and the folder itself, which may be a link or a mount point.
func emptyFolder(fsys vfs.FS, dir string, f datadir.Folder) error {
	own, _, err := f.List(fsys, dir)
	if len(own) == 0 {
		return err
	}
	for _, name := range own {
		if name != lockFile {
			err = errors.Join(err, fsys.RemoveAll(fsys.PathJoin(dir, f.Name, name)))
		}
	}
	return errors.Join(err, replica.SyncDir(fsys, fsys.PathJoin(dir, f.Name)))
}
