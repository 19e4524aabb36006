package replica

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// formatVersion covers the log, this package's keys in the data store, and dumps.
const formatVersion = 1

const identityFile = "identity.json"

// StartAfresh ends the advice for a directory that cannot be used as it is.
const StartAfresh = "else keep the directory, which may hold the only copy, and use an empty one: to rejoin if other nodes have all the data, or to restore a backup"

// identity ties a disk to one node of one cluster. It lives beside the log, so that losing the log,
// and with it the node's votes, always makes a new node.
type identity struct {
	Format  int    `json:"format"`
	Node    uint64 `json:"node"`
	Cluster string `json:"cluster,omitempty"`
}

// loadIdentity reads or creates the identity, and checks that the data store is no other node's.
// It reports whether the data store has yet to be claimed.
func loadIdentity(cfg Config) (id identity, unclaimed bool, err error) {
	var owner uint64
	if err := readKey(cfg.DB, ownKey(MetaGroup, keyNode), &owner); err != nil {
		return id, false, err
	}
	id, err = readIdentity(cfg)
	switch {
	case errors.Is(err, fs.ErrNotExist) && owner != 0:
		err = fmt.Errorf("the data store belongs to node %d, but its Raft log in %s is missing; put the log back, %s", owner, cfg.Dir, StartAfresh)
	case errors.Is(err, fs.ErrNotExist):
		// Ids stay below 2^53, so that any JSON reader keeps them exact.
		id = identity{Format: formatVersion, Node: 1 + rand.Uint64N(1<<53-1)}
		err = WriteJSON(cfg.FS, cfg.Dir, identityFile, id)
	case errors.Is(err, errDamaged) && owner != 0:
		err = fmt.Errorf("%s %w; if the Raft log beside it belongs with this data store, %s", cfg.FS.PathJoin(cfg.Dir, identityFile), errDamaged, mending(cfg, owner))
	case err != nil:
	case id.Format != formatVersion:
		err = fmt.Errorf("%s has format %d, and this program reads format %d; run the version that wrote it, or a later one", cfg.Dir, id.Format, formatVersion)
		if owner != 0 {
			err = fmt.Errorf("%w; if no later version has run here, %s", err, mending(cfg, owner))
		}
	case owner != 0 && owner != id.Node:
		err = fmt.Errorf("the data store belongs to node %d, but the Raft log in %s to node %d; they must come from the same data directory; if they do, %s",
			owner, cfg.Dir, id.Node, mending(cfg, owner))
	}
	return id, owner == 0, err
}

// mending is the advice for an identity that may be damaged. The file has no checksum, so damage can read as another value.
func mending(cfg Config, node uint64) string {
	return fmt.Sprintf(`replace the text of %s with {"format":%d,"node":%d}, %s`, cfg.FS.PathJoin(cfg.Dir, identityFile), formatVersion, node, StartAfresh)
}

// claimStore marks a new data store as this node's, which happens before any group is written.
func (h *Host) claimStore() error {
	if len(h.log.Groups()) > 0 {
		return fmt.Errorf("the data store is empty, but the Raft log in %s is not; put the data store back, %s", h.cfg.Dir, StartAfresh)
	}
	return h.markStore(h.id)
}

func (h *Host) markStore(node uint64) error {
	if err := h.cfg.DB.Set(ownKey(MetaGroup, keyNode), encode(node), pebble.NoSync); err != nil {
		return err
	}
	return h.flush(h.ctx)
}

func readIdentity(cfg Config) (id identity, err error) {
	if err = readJSON(cfg, identityFile, &id); err == nil && id.Node == 0 {
		err = damaged(cfg, identityFile)
	}
	return id, err
}

var errDamaged = errors.New("is damaged")

func damaged(cfg Config, file string) error {
	return fmt.Errorf("%s %w; put a sound copy of it back, %s", cfg.FS.PathJoin(cfg.Dir, file), errDamaged, StartAfresh)
}

func readJSON(cfg Config, file string, v any) error {
	f, err := cfg.FS.Open(cfg.FS.PathJoin(cfg.Dir, file))
	if err != nil {
		return err
	}
	defer f.Close()
	b, err := io.ReadAll(f)
	if err == nil && json.Unmarshal(b, v) != nil {
		return damaged(cfg, file)
	}
	return err
}

// WriteJSON replaces a small file atomically and durably.
func WriteJSON(fsys vfs.FS, dir, file string, v any) error {
	name := fsys.PathJoin(dir, file)
	f, err := fsys.Create(name+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(f).Encode(v), f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := fsys.Rename(name+".new", name); err != nil {
		return err
	}
	return SyncDir(fsys, dir)
}

// makeDir creates a directory so that it survives a power cut.
func makeDir(fsys vfs.FS, dir string) error {
	parent := fsys.PathDir(dir)
	if _, err := fsys.Stat(dir); err == nil || parent == dir {
		return nil
	}
	if err := makeDir(fsys, parent); err != nil {
		return err
	}
	if err := fsys.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return SyncDir(fsys, parent)
}

// SyncDir makes a directory's names durable.
func SyncDir(fsys vfs.FS, dir string) error {
	f, err := fsys.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// ID returns this node's id, which is never 0.
func (h *Host) ID() uint64 { return h.id }

// ClusterID returns the cluster that this disk belongs to, or "" before BindCluster.
func (h *Host) ClusterID() string {
	h.adminMu.Lock()
	defer h.adminMu.Unlock()
	return h.cluster
}

// BindCluster durably ties the disk to a cluster. It fails if the disk belongs to another.
func (h *Host) BindCluster(id string) error {
	h.adminMu.Lock()
	defer h.adminMu.Unlock()
	if h.cluster == id {
		return nil
	}
	if h.cluster != "" {
		return fmt.Errorf("%s holds data of cluster %s, not of cluster %s; check the addresses to join; if it has never been in another cluster, %s",
			h.cfg.Dir, h.cluster, id, mending(h.cfg, h.id))
	}
	if err := WriteJSON(h.cfg.FS, h.cfg.Dir, identityFile, identity{Format: formatVersion, Node: h.id, Cluster: id}); err != nil {
		return err
	}
	h.cluster = id
	return nil
}
