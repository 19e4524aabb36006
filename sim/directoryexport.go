package sim

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"net/http"
	"sort"
	"sync"
	"time"

	"github.com/gorilla/websocket"

	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/sim/repo"
	"github.com/larkfeed/atmirror/sim/spare"
)

const (
	linesPerTask = 125
	// firstJunk is the index that the first junk DID is made from. No repo has one as high.
	firstJunk  = 1 << 30
	streamPoll = 10 * time.Millisecond
)

// keepBusy has a stranger make two operations a second, about as many as the public directory gets. Their dates show how far the export has come.
// It does nothing if the stranger is at work already, or in a RelayServer, which has no directory.
func (d *directory) keepBusy(ctx context.Context) {
	if d == nil {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.quit != nil && d.quit() == nil {
		return
	}
	d.quit = ctx.Err
	go func() {
		for syncx.Sleep(ctx, 500*time.Millisecond) {
			d.mu.Lock()
			d.appendLocked(&operation{identity: identity{tombstoned: true}, repo: firstJunk - 1, at: time.Now()})
			d.mu.Unlock()
		}
	}()
}

func (d *directory) appendLocked(op *operation) {
	if len(d.log) > 0 && op.at.Before(d.log[len(d.log)-1].at) {
		op.at = d.log[len(d.log)-1].at
	}
	d.log = append(d.log, op)
}

// pastLength is the number of operations from before the start.
func (d *directory) pastLength() int64 {
	c, repos := d.net.cfg.Directory, int64(len(d.net.accounts))
	if c.Rotated {
		repos *= 2
	}
	return repos + int64(c.Junk)
}

// past returns one of those, from 0.
func (d *directory) past(pos int64) *operation {
	c, repos := d.net.cfg.Directory, int64(len(d.net.accounts))
	if c.Rotated && pos < repos {
		return d.genesis(int(pos)).prev
	} else if c.Rotated {
		pos -= repos
	}
	all := repos + int64(c.Junk)
	switch before := int(pos * repos / all); {
	case int((pos+1)*repos/all) == before:
		host := c.JunkHosts[(int(pos)-before)%len(c.JunkHosts)]
		return &operation{identity: identity{host: host}, repo: firstJunk + int(pos), at: time.UnixMicro(repo.Epoch)}
	case c.HostByHost:
		return d.genesis(before)
	default:
		return d.genesis(d.net.scatter(before))
	}
}

// ExportFloor is the time that the directory's limit sets for reading its export as it was at the start, or 0.
func (n *Network) ExportFloor() time.Duration {
	c := n.cfg.Directory
	limit := cmp.Or(c.RepoLimit, c.Limit)
	if limit == 0 {
		return 0
	}
	return time.Duration(n.directory.pastLength()/int64(c.Page)) * cmp.Or(c.Window.D(), defaultWindow) / time.Duration(limit)
}

// lines returns up to count lines of the sequenced form of the log. Seq 1 is the first operation.
func (d *directory) lines(after, count int64) [][]byte {
	d.mu.Lock()
	log, now := d.log, time.Now()
	d.mu.Unlock()
	first := d.pastLength()
	end := first + int64(sort.Search(len(log), func(i int) bool { return log[i].at.After(now) }))

	// A follower reads one page at a time, and each line needs a public key, so the cores share a page.
	lines := make([][]byte, max(0, min(end-after, count, int64(d.net.cfg.Directory.Page))))
	var group sync.WaitGroup
	for from := 0; from < len(lines); from += linesPerTask {
		group.Go(func() {
			var core spare.Core
			core.Take()
			defer core.Give()
			for i := from; i < min(from+linesPerTask, len(lines)); i++ {
				if pos := after + int64(i); pos < first {
					lines[i] = d.line(pos+1, d.past(pos))
				} else {
					lines[i] = d.line(pos+1, log[pos-first])
				}
			}
		})
	}
	group.Wait()
	return lines
}

func (d *directory) export(x *exchange) {
	after, ok := x.intParam("after", 0, 0, math.MaxInt64)
	if !ok {
		return
	}
	count, ok := x.intParam("count", math.MaxInt64, 1, math.MaxInt64)
	if !ok {
		return
	}
	lines := d.lines(after, count)
	x.line.records = int32(len(lines))
	x.Header().Set("Content-Type", "application/jsonlines")
	_, _ = x.Write(bytes.Join(lines, []byte("\n")))
}

// stream sends the log from a cursor on, until the client leaves or the directory goes down.
func (d *directory) stream(x *exchange) {
	if !d.net.cfg.Directory.Stream {
		writeJSON(x, http.StatusNotFound, object{"message": "Not Found"})
		return
	}
	after, ok := x.intParam("cursor", 0, 0, math.MaxInt64)
	if !ok {
		return
	}
	socket, err := upgrader.Upgrade(x.ResponseWriter, x.request, nil)
	if err != nil {
		return // Upgrade has answered.
	}
	defer socket.Close()
	for d.net.outages.of("directory-down") == nil && syncx.Sleep(d.net.ctx, streamPoll) {
		for _, line := range d.lines(after, math.MaxInt64) {
			if after++; socket.WriteMessage(websocket.TextMessage, line) != nil {
				return
			}
		}
	}
}
