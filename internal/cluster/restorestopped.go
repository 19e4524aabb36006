package cluster

import (
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/replica"
)

// StoppedNode is what the directory of a node that is not running says of its cluster.
type StoppedNode struct {
	Cluster   string
	Origin    string
	Version   int // that a program needs for its data
	Rewound   time.Duration
	Replicas  []*replica.Stopped // by shard; nil where it has none
	Recovered map[int]Recovered
}

// ReadStopped brings db up to the node's log. See [replica.ReadStopped].
func ReadStopped(fsys vfs.FS, dir string, db *pebble.DB) (*StoppedNode, error) {
	file, err := readNodeFile(fsys, dir)
	l := file.Layout
	if errors.Is(err, ErrDamagedFile) || err == nil && l == nil {
		if l, err = storedLayout(db); err != nil {
			return nil, fmt.Errorf("%s is damaged or missing: copy it from any node of the cluster", nodeFileName)
		}
	}
	if err != nil {
		return nil, err
	} else if l.Restoring {
		return nil, errors.New("it holds a restore that did not finish")
	}
	return &StoppedNode{l.Cluster, l.origin(), l.raised().required(), l.Rewound, replica.ReadStopped(fsys, fsys.PathJoin(dir, raftDir), db, l.Shards), l.Recovered}, nil
}

// storedLayout reads this node's replica of the meta group.
func storedLayout(db *pebble.DB) (l *layout, err error) {
	data, closer, err := db.Get(layoutKey)
	if err != nil {
		return nil, err
	}
	err = errors.Join(rpc.Decode(data, &l), closer.Close())
	return l, err
}
