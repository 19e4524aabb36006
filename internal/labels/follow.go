package labels

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/gorilla/websocket"

	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/verify"
	"github.com/larkfeed/atmirror/internal/version"
)

const (
	// Labels go to their shards each sendEvery, or once there are batchLabels or batchBytes. All shards are told the place each reportEvery.
	sendEvery, reportEvery  = 100 * time.Millisecond, 10 * time.Second
	batchLabels, batchBytes = 2000, 1 << 20
	// The labeler's document is read again each lookUpEvery, or within reportEvery of a label that is refused.
	lookUpEvery = 5 * time.Minute
	// A labeler that has not sent the place's frame again after resumeWithin no longer has it.
	resumeWithin = 30 * time.Second
)

var (
	errShardLacks = errors.New("a shard lacks earlier labels")
	errMoved      = errors.New("the labeler has changed its key or its host, or the cluster its version")
	errCanJudge   = errors.New("the labeler's former keys are known again")
	errRenumbered = errors.New("the labeler's numbers no longer name the same labels")
)

// Follower carries one labeler's stream to the shards. Two may run at once.
type Follower struct {
	Labeler string
	Logger  *slog.Logger
	Date    func() time.Time
	Resolve func(ctx context.Context, did string) (key verify.Key, host string, err error)
	// FormerKeys returns a labeler's earlier keys, with when each was replaced.
	FormerKeys func(ctx context.Context, did string) (map[verify.Key]time.Time, error)
	// Dial and Get keep to the host's rate limit.
	Dial func(ctx context.Context, url string) (*websocket.Conn, error)
	Get  func(ctx context.Context, url string) (*http.Response, error)
	// Version returns the cluster's.
	Version func() int
	// LostAt, if set, returns the latest date at which a shard has gone back that has yet to catch up.
	LostAt func() time.Time
	// Yield waits while the node has no room for bulk work.
	Yield func(context.Context) error

	Shards  int
	ShardOf func(did string) int
	// Places and Send leave out the shards that have no leader. Send says for the others whether the batch followed their place.
	Places func(ctx context.Context, labeler string) (map[int]Place, error)
	Send   func(context.Context, map[int]Batch) (map[int]bool, error)

	comparison comparison
	last       ending
	newestSent atomic.Int64 // as [Place.Newest]
}

// source is what a run reads, and how.
type source struct {
	key  verify.Key
	host string
	// checked is set from [version.Seventh]. An earlier run may have missed labels, so none is continued.
	checked bool
}

func (s source) name() string {
	if s.checked {
		return s.key.String() + " " + s.host + " checked"
	}
	return s.key.String() + " " + s.host + " marked"
}

func (f *Follower) canCheck() bool { return f.Version() >= version.Seventh }

func (f *Follower) lookUp(ctx context.Context) (source, error) {
	key, host, err := f.Resolve(ctx, f.Labeler)
	return source{key, host, f.canCheck()}, err
}

// Follow reads from the earliest of the shards' places, until something fails. Call it again then.
func (f *Follower) Follow(ctx context.Context) error {
	for {
		if err := f.connect(ctx); !errors.Is(err, errReconnect) || !syncx.Sleep(ctx, replayPause) {
			return err
		}
	}
}

func (f *Follower) connect(ctx context.Context) error {
	src, err := f.lookUp(ctx)
	if err != nil {
		return err
	}
	places, err := f.Places(ctx, f.Labeler)
	if err != nil {
		return err
	}
	served := false
	for _, p := range places {
		f.newestSent.Store(max(f.newestSent.Load(), p.Newest))
		if served = served || p.HeardAt != 0; p.Cut {
			f.comparison.inheritCut(p)
		}
	}
	start := Place{Run: Run{src.name(), rand.Uint64()}} //nolint:gosec // It need only differ.
	from := earliest(places, start)
	if from == start {
		f.comparison.owed.Store(true) // A shard may also have lost what only the listing has.
	}
	if err = f.read(ctx, src, from, served); errors.Is(err, errFutureCursor) || errors.Is(err, errRenumbered) {
		f.Logger.Warn("a labeler's stream is read again from its start", "labeler", f.Labeler, "why", err)
		f.newestSent.Store(0)
		return f.read(ctx, src, start, served)
	}
	return err
}

// earliest returns start unless all shards are in one run of the same source. A new key begins a run, since
// labels may have been refused that were signed with it before the directory showed it.
func earliest(places map[int]Place, start Place) (at Place) {
	for _, p := range places {
		if p.Run.Source != start.Run.Source || at != (Place{}) && p.Run != at.Run {
			return start
		} else if at == (Place{}) || p.Seq < at.Seq {
			at = Place{Run: p.Run, Seq: p.Seq, Mark: p.Mark}
		}
	}
	return cmp.Or(at, start)
}
