package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster/peer"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/version"
)

// A cluster below version.Oldest is raised by being stopped, and started on this program. Each node raises the layout
// as it reads its file, and saves that before any group runs, which shuts older programs out of its disk. The first
// controller commits the same. No vote is needed, since nodes on either side of the raise refuse each other's calls.

// raised returns a stored layout at version.Oldest or above. It returns l itself if that is so already, or nil.
func (l *layout) raised() *layout {
	if l == nil || l.Active >= version.Oldest {
		return l
	}
	next := l.clone()
	next.Active = version.Oldest
	return next
}

func runsTooOld(who string) error {
	return fmt.Errorf("%s runs below cluster version %d, which this program needs to run beside it: "+
		"stop all nodes, and then start them all with this program", who, version.Oldest)
}

func (h hello) runsTooOld() bool {
	return h.Cluster != "" && (h.Format < version.Oldest || h.Layout != nil && h.Layout.Active < version.Oldest)
}

// CheckOldPeers refuses to go on beside a cluster that runs below version.Oldest. It writes nothing and needs no
// cfg.DB, so call it before any store is opened: the former program then finds its directory as it left it.
func CheckOldPeers(ctx context.Context, cfg Config) error {
	cfg.fillDefaults()
	file, err := readNodeFile(cfg.FS, cfg.Dir)
	conf, badSecret := peer.TLS(cfg.Secret, cfg.OldSecret)
	if errors.Join(err, badSecret, cfg.check()) != nil || !cfg.listens() || file.Layout != nil && file.Layout.Active >= version.Oldest {
		return nil // Start reports any mistake.
	}
	c := New(cfg)
	c.calls.Pool = peer.NewPool(conf, cfg.Dial)
	defer c.calls.Pool.Close()
	defer c.cancel(ErrClosed)
	if file.Layout != nil {
		c.publish(file.Layout.raised())
	}
	addrs := slices.DeleteFunc(c.contacts(), func(addr string) bool { return addr == cfg.PeerListen || addr == cfg.Advertise })
	for began := time.Now(); ; {
		silent, member := false, false
		for _, g := range syncx.Together(addrs, func(addr string) (g greeting) {
			deadline := time.Now().Add(helloTimeout)
			ctx, cancel := context.WithDeadline(ctx, deadline)
			defer cancel()
			// A caller with no cluster is sent the layout, and one with no version is not remembered.
			g.at, g.err = addr, c.calls.InvokeAt(ctx, addr, peer.Header{}, helloMethod, hello{}, &g.hello)
			if g.err != nil && !time.Now().Before(deadline) {
				g.err = peer.ErrSilent // The error is that of whichever end noticed first.
			}
			return g
		}) {
			if g.runsTooOld() {
				return runsTooOld(g.at)
			}
			silent, member = silent || errors.Is(g.err, peer.ErrSilent), member || g.Cluster != ""
		}
		// An empty node joins through any member that answers, and can do nothing until one does.
		if !silent || file.Layout == nil && member || time.Since(began) > answerWait || !syncx.Sleep(ctx, greetEvery) {
			return ctx.Err()
		}
	}
}

// asInVersion5 has the fields that the checksum of a file below version 6 covers.
func (l *layout) asInVersion5() *layout {
	older := *l
	older.Present, older.Recovered = "", map[int]Recovered{}
	for shard, r := range l.Recovered {
		r.Witness, r.Accepted = false, false
		older.Recovered[shard] = r
	}
	return &older
}
