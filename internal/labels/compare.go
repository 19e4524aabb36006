package labels

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// A stream can lack labels with no sign, so the labeler's queryLabels is read through now and then. What it lists is verified
// and kept like any other label. What it does not list is left alone: only a signed retraction lifts a label.
const (
	listPageLabels, listPageBytes = 250, 4 << 20
	listPageEvery, listPatience   = time.Second, time.Minute
	mostListPages                 = 1 << 20
	// A page is tried listTries times, listRetry apart, and with no end while the stream lacks its start.
	listTries, listRetry = 5, 30 * time.Second
	// A pass is followed by a rest as long as itself, and of listRest at least. A known loss cuts that short.
	listRest = time.Hour
)

var errNoList = errors.New("the labeler does not list its labels")

// comparison is the state of those passes, which outlasts connections.
type comparison struct {
	// owed says that something has been lost since the pass began, and cut that the stream no longer has its start.
	owed, cut atomic.Bool
	// listedAt is [Place.ListedAt], and dated will be once the pass has ended well.
	listedAt atomic.Int64
	dated    int64

	cursor       string
	pages, tries int
	began, next  time.Time
	// passed is where the stream stood when the last pass ended.
	passed Place
}

// inheritCut takes up what an earlier follower has left undone. A shard's word from before our last pass ended is only an echo of ours.
func (c *comparison) inheritCut(p Place) {
	if echo := !c.next.IsZero() && p.Run == c.passed.Run && p.Seq <= c.passed.Seq; !echo && !c.cut.Swap(true) {
		c.owed.Store(true)
	}
}

// compare passes on what the labeler lists, from when the history has been read.
func (r *reading) compare(ctx context.Context) {
	c := &r.comparison
	for pause := listPageEvery; syncx.Sleep(ctx, pause); {
		if pause = listPageEvery; !isClosed(r.progress.caughtUp) {
			continue
		} else if lost := r.lostAt(); c.began.IsZero() || c.dated <= lost {
			if !c.owed.Swap(false) && c.listedAt.Load() > lost && time.Now().Before(c.next) {
				continue
			}
			c.cursor, c.pages, c.began, c.dated = "", 0, time.Now(), r.Date().Unix()
		}
		page, cursor, err := r.list(ctx, c.cursor)
		if !r.store(ctx, page) { // It moves no place, so a shard that has missed it would never ask.
			pause = reportEvery
			continue
		} else if r.unjudged.Load() != nil { // The next connection reads this page again.
			return
		}
		if err != nil && !errors.Is(err, errNoList) {
			if c.tries++; c.tries == listTries {
				r.Logger.Warn("a labeler's queryLabels fails, so its stream cannot be checked", "labeler", r.Labeler, "err", err)
			}
			if c.tries < listTries || c.cut.Load() {
				pause = listRetry
				continue
			}
		}
		if len(page.Labels) > 0 && cursor != "" && cursor != c.cursor && c.pages < mostListPages {
			c.cursor, c.pages, c.tries = cursor, c.pages+1, 0
			continue
		}
		if err == nil || errors.Is(err, errNoList) {
			c.listedAt.Store(c.dated)
		}
		seq, _, _ := r.progress.now()
		c.passed = Place{Run: r.from.Run, Seq: seq}
		c.next = time.Now().Add(max(listRest, time.Since(c.began)))
		if c.cursor, c.pages, c.tries, c.began = "", 0, 0, (time.Time{}); !c.owed.Load() {
			c.cut.Store(false)
		}
	}
}

// lostAt returns the second after which a pass must have begun for every shard to have it, or -1.
func (f *Follower) lostAt() int64 {
	if f.LostAt == nil {
		return -1
	}
	return max(f.LostAt().Unix(), -1)
}

// store reports whether all of a page's shards have taken it.
func (r *reading) store(ctx context.Context, page frame) bool {
	select {
	case r.listed <- page:
		return <-r.stored
	case <-ctx.Done():
		return false
	}
}

// list returns a page as a frame with no number.
func (r *reading) list(ctx context.Context, cursor string) (f frame, next string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, listPatience)
	defer cancel()
	params := url.Values{"uriPatterns": {"*"}, "sources": {r.Labeler}, "limit": {fmt.Sprint(listPageLabels)}}
	if cursor != "" {
		params.Set("cursor", cursor)
	}
	resp, err := r.Get(ctx, r.host+"/xrpc/com.atproto.label.queryLabels?"+params.Encode())
	if err != nil {
		return f, "", err
	}
	defer resp.Body.Close()
	switch status := resp.StatusCode; {
	case status == http.StatusTooManyRequests || status >= http.StatusInternalServerError && status != http.StatusNotImplemented:
		return f, "", fmt.Errorf("HTTP %d", status)
	case status != http.StatusOK:
		return f, "", errNoList
	}
	var page struct {
		Labels []json.RawMessage
		Cursor string
	}
	if err := json.NewDecoder(io.LimitReader(resp.Body, listPageBytes)).Decode(&page); err != nil {
		return f, "", err
	}
	for _, text := range page.Labels {
		var l Label
		if json.Unmarshal(text, &l) == nil && l.Sig != nil {
			f.Labels = append(f.Labels, encode(l))
		}
	}
	return f, page.Cursor, nil
}
