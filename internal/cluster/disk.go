package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/version"
)

const (
	nodeFileName = "cluster.json"
	raftDir      = "raft"
	summedFormat = 3
	// emptyFormat is that of a node which is no member yet. If older peers refuse it, their program can use its directory.
	emptyFormat = 2

	saveAgainAfter = 10 * time.Second
)

// ErrDamagedFile means that the node's file can be read, but is not what was written.
var ErrDamagedFile = errors.New("is damaged")

// nodeFile is what a node remembers about its cluster.
type nodeFile struct {
	// Format is the version that a program must read to use the directory.
	Format int    `json:"format"`
	Node   NodeID `json:"node"`
	// Founding is set until a founder has created all its groups.
	Founding bool    `json:"founding,omitempty"`
	Layout   *layout `json:"layout,omitempty"` // nil until it is a member
	// Sum is the checksum of the rest, from format 3 on. A false layout with a high version would spread to every node.
	Sum *uint32 `json:"sum,omitempty"`
}

func (file *nodeFile) checksum() uint32 {
	l := file.Layout
	if l != nil && l.required() < version.Sixth {
		l = l.asInVersion5()
	}
	text, _ := json.Marshal(nodeFile{Node: file.Node, Founding: file.Founding, Layout: l}) // Its types cannot fail.
	return crc32.ChecksumIEEE(text)
}

// StoredShards returns the shard count of the cluster that a directory belongs to, or 0 if that
// cannot be told. Start reports any error. If all nodes start together, this one is likely to lead the favoured shards.
func StoredShards(fsys vfs.FS, dir string) (count int, favoured []int) {
	file, err := readNodeFile(fsys, dir)
	if err != nil || file.Layout == nil {
		return 0, nil
	}
	for s, place := range file.Layout.Place[:file.Layout.Shards] {
		var voters []uint64
		for _, id := range place {
			voters = append(voters, uint64(id))
		}
		if NodeID(replica.Favourite(uint16(s), voters)) == file.Node {
			favoured = append(favoured, s)
		}
	}
	return file.Layout.Shards, favoured
}

// readNodeFile returns the zero value if there is no file.
func readNodeFile(fsys vfs.FS, dir string) (file nodeFile, err error) {
	path := fsys.PathJoin(dir, nodeFileName)
	f, err := fsys.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return file, nil
	} else if err != nil {
		return file, err
	}
	defer f.Close()
	data, err := io.ReadAll(f)
	if err != nil {
		return file, err
	}
	err = json.Unmarshal(data, &file)
	if file.Format > version.Newest {
		return file, programTooOld(path, file.Format, version.Program())
	}
	if l := file.Layout; err == nil && (file.Node == 0 || l != nil && (l.Shards < 1 || len(l.Place) != l.Shards+1 || len(l.Founders) == 0)) {
		err = errors.New("parts are missing")
	} else if err == nil && (file.Sum == nil && file.Format >= summedFormat || file.Sum != nil && *file.Sum != file.checksum()) {
		err = errors.New("its checksum is wrong")
	}
	if err != nil {
		return file, fmt.Errorf("%s %w: %w", path, ErrDamagedFile, err)
	}
	return file, nil
}

// write replaces the file atomically and durably.
func (file *nodeFile) write(fsys vfs.FS, dir string) error {
	file.Format, file.Sum = emptyFormat, new(file.checksum())
	if file.Layout != nil {
		file.Format = file.Layout.required()
	}
	return replica.WriteJSON(fsys, dir, nodeFileName, file)
}

// saveLayouts keeps the node file current. It is only a cache, since a restart
// also gets the layout from peers and the meta group, so only a raise of the version waits for a slow disk.
func (c *Cluster) saveLayouts() {
	var retry <-chan time.Time
	for stopped := false; ; {
		v := c.view.Load()
		if c.file.Layout != v.layout || retry != nil {
			c.file.Layout, retry = v.layout, nil
			if err := c.file.write(c.cfg.FS, c.cfg.Dir); err != nil {
				c.log.Warn("cannot save the cluster's layout", "err", err)
				retry = time.After(saveAgainAfter)
			}
		}
		if retry == nil {
			c.savedVersion.Store(int64(c.file.Format))
		}
		if stopped {
			return
		}
		select {
		case <-v.replaced:
		case <-retry:
		case <-c.ctx.Done():
			stopped = true
		}
	}
}
