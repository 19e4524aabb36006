// Package export is how a node hands its history to `atmirror export`: a sequence
// of [Frame]s that hold the change log's own items. That leaves the hashing,
// rendering and compressing to the machine that writes the files.
package export

import (
	"errors"
	"io"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/feed"
)

const (
	// Path, with a new consumer's name after it, takes a POST of a [Request].
	Path = "/v1/export/"
	// Version changes with the encoding of frames or of their items.
	Version = 3
	// FirstSeenQuery is the parameter with which a client says that it can read items that have a FirstSeen. Older nodes ignore it.
	FirstSeenQuery = "first_seen"
	// Heartbeat is a node's longest silence.
	Heartbeat = time.Second
	// maxReaders bounds the pages in hand.
	maxReaders = 8
)

// Request is the consumer to create.
type Request struct {
	Version     int      `json:"version"`
	Detail      string   `json:"detail"`
	Collections []string `json:"collections"`
	// Temporary says that no feed will go on from the export.
	Temporary bool `json:"temporary,omitempty"`
}

// Send gives write the frames of a subscription that reads only history, one at a time. Its error is write's.
//
// A reader sends a large repo's pages one after another, which keeps one core busy. No page
// of an export depends on the one before, so several readers divide the shards.
func Send(sub *feed.Subscription, scope feed.Scope, firstSeen bool, write func([]byte) error) error {
	var writing sync.Mutex
	var failure error
	send := func(f *Frame) error {
		defer f.Recycle()
		writing.Lock()
		defer writing.Unlock()
		if failure == nil {
			failure = write(f.sealed())
		}
		return failure
	}
	// The first frame tells the client that the consumer is its own.
	if err := send(newFrame(kindItems, "")); err != nil {
		return err
	}
	cursor, count := make(feed.Cursor, scope.Shards), min(scope.Shards, runtime.GOMAXPROCS(0), maxReaders)
	var readers errgroup.Group
	for first := range count {
		var shards []int
		for shard := first; shard < scope.Shards; shard += count {
			shards = append(shards, shard)
		}
		readers.Go(func() error { return read(sub, shards, firstSeen, send, cursor) })
	}
	if err := readers.Wait(); err != nil {
		return send(newFrame(kindError, err.Error()))
	}
	return send(newFrame(kindCursor, string(scope.AppendCursor(nil, cursor))))
}

// read sends the frames of some shards, and then sets their places in the cursor.
func read(sub *feed.Subscription, shards []int, firstSeen bool, send func(*Frame) error, cursor feed.Cursor) (err error) {
	reader := feed.Read(sub, func(_ int, items []changelog.Item) (*Frame, error) { return itemsFrame(items, firstSeen) }, shards...)
	heartbeat := time.NewTicker(Heartbeat)
	defer heartbeat.Stop()
	for open := ""; err == nil; {
		switch chunk, ok, failure := reader.Next(heartbeat.C); {
		case errors.Is(failure, io.EOF):
			for _, shard := range shards {
				cursor[shard] = reader.Cursor()[shard]
			}
			return nil
		case failure != nil:
			return failure
		case chunk.Withdrawn:
			err = send(newFrame(kindWithdrawn, open))
		case ok:
			if _, open, err = chunk.Value.openEnd(); err == nil {
				err = send(chunk.Value)
			}
		default:
			err = send(newFrame(kindItems, ""))
		}
	}
	return err
}

// TemporaryPrefix starts the name of a consumer that ends with its export. A restore drops those.
const TemporaryPrefix = "export-temporary-"
