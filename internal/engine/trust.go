package engine

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// trustFile has the time at which this disk or a peer's was last trusted, as a position. The shards can be told of that only
// once they have leaders again, and the node may stop in between. So it tells them at every start until all have heard.
// It must not after that: a shard that has been recovered since would take it for news.
const trustFile = "trusted.json"

// ordersPatience is how long a shard that trust has freed stays closed to reads while the bucket or the first shard is down.
// The operator has said that it lacks nothing, so that must not stop it for good.
const ordersPatience = 30 * time.Second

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
	n.tellOfTrust(at, true)
	return nil
}

// noteLoneCopy is noteTrust for a node that is starting, and has yet to call recallTrust.
func (n *Node) noteLoneCopy() error {
	return replica.WriteJSON(n.env.TempFS, n.cfg.Dir, trustFile, changelog.PositionAt(time.Now()))
}

var errBadTrustFile = errors.New(trustFile + " is damaged")

func (n *Node) readTrust() (at uint64, _ error) {
	f, err := n.env.TempFS.Open(filepath.Join(n.cfg.Dir, trustFile))
	if err == nil && errors.Join(json.NewDecoder(f).Decode(&at), f.Close()) != nil {
		err = errBadTrustFile
	}
	return at, err
}

// recallTrust takes a note that is damaged for a new one.
func (n *Node) recallTrust() error {
	switch at, err := n.readTrust(); {
	case err == nil:
		n.tellOfTrust(at, n.cluster.Size() > 1)
	case errors.Is(err, errBadTrustFile):
		return n.noteTrust()
	case !errors.Is(err, fs.ErrNotExist):
		return err
	}
	return nil
}

// tellOfTrust also has the shards that are stopped here regain their orders, unless the note may be that of a lone node which was only moved.
func (n *Node) tellOfTrust(at uint64, regains bool) {
	var told sync.WaitGroup
	noteLostTracks := sync.OnceValue(func() chan struct{} {
		noted := make(chan struct{})
		told.Go(func() { n.untilDone(n.noteTracksAfterTrust); close(noted) })
		return noted
	})
	for shard := range n.Shards() {
		var open func()
		if regains {
			open = n.cluster.Withhold(shard)
		}
		told.Go(func() {
			n.untilDone(func() error { _, err := n.calls.notePossibleLoss.Call(n.ctx, shard, at); return err })
			if open != nil {
				defer open()
				defer time.AfterFunc(ordersPatience, open).Stop()
				noted := noteLostTracks()
				n.untilDone(func() error { return n.regainOrders(shard) })
				<-noted
			}
		})
	}
	n.wg.Go(func() {
		if told.Wait(); n.ctx.Err() == nil {
			n.forgetTrust(at)
		}
	})
}

func (n *Node) untilDone(try func() error) {
	for try() != nil && syncx.Sleep(n.ctx, time.Second) {
	}
}

// regainOrders gives a shard those that the bucket or the other shards have kept.
func (n *Node) regainOrders(shard int) error {
	if err := n.backups.RecallOrders(n.ctx, 0, shard); err != nil {
		return err
	} else if err := n.settings.Gather(n.ctx); err != nil {
		return err
	}
	shared, err := n.settings.Shared(n.ctx)
	if err != nil {
		return err
	}
	return n.settings.SpreadTo(n.ctx, shard, hostsIn(shared))
}

// noteTracksAfterTrust marks a mirror of chosen repos as a recovery would.
func (n *Node) noteTracksAfterTrust() error {
	if !n.cfg.Chosen {
		return nil
	}
	asking, cancel := context.WithTimeout(n.ctx, ordersPatience/2)
	defer cancel()
	if kept, err := backup.KeptExclusions(asking, n.cfg.Backups.Open, []string{n.cfg.Backups.To}, n.ClusterID()); err == nil && kept.HasAllTracks() {
		return nil
	}
	return n.settings.NoteLostTracks(n.ctx)
}

// forgetTrust removes the note, unless it is a later one.
func (n *Node) forgetTrust(told uint64) {
	n.trusting.Lock()
	defer n.trusting.Unlock()
	if at, err := n.readTrust(); err != nil || at != told {
		return
	}
	if err := errors.Join(n.env.TempFS.Remove(filepath.Join(n.cfg.Dir, trustFile)), replica.SyncDir(n.env.TempFS, n.cfg.Dir)); err != nil {
		n.cfg.Logger.Warn("could not remove the note that the disk was trusted", "err", err)
	}
}
