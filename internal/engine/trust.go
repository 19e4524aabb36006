package engine

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// trustFile has the time at which this disk was last trusted, as a position. The shards can be told of that only
// once they have leaders again, and the node may stop in between. So it tells them at every start, which does no harm.
const trustFile = "trusted.json"

// TrustDisks is [cluster.Cluster.TrustDisks].
func (n *Node) TrustDisks(ctx context.Context) (cluster.Trust, error) {
	return n.cluster.TrustDisks(ctx)
}

// noteTrust stops the consumers that have no cursor to show what they were sent, since nothing shows
// whether trusting this disk gives writes up.
func (n *Node) noteTrust() error {
	n.trusting.Lock()
	defer n.trusting.Unlock()
	at := changelog.PositionAt(time.Now())
	if err := replica.WriteJSON(n.env.TempFS, n.cfg.Dir, trustFile, at); err != nil {
		return fmt.Errorf("cannot note that the disk is trusted: %w", err)
	}
	n.tellOfTrust(at)
	return nil
}

// recallTrust takes a note that is damaged for a new one.
func (n *Node) recallTrust() error {
	f, err := n.env.TempFS.Open(filepath.Join(n.cfg.Dir, trustFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var at uint64
	if errors.Join(json.NewDecoder(f).Decode(&at), f.Close()) != nil {
		return n.noteTrust()
	}
	n.tellOfTrust(at)
	return nil
}

func (n *Node) tellOfTrust(at uint64) {
	for shard := range n.Shards() {
		n.wg.Go(func() {
			for {
				if _, err := n.calls.notePossibleLoss.Call(n.ctx, shard, at); err == nil || !syncx.Sleep(n.ctx, time.Second) {
					return
				}
			}
		})
	}
}
