package labels

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// Honest labelers skip numbers. But so does one that cuts its replay short and goes on with new frames, or drops some for a slow
// reader. A frame that was there before a connection began can only come by replay, so a skip to it is the labeler's own.
// Any other is read once more on such a connection. Labels are passed on meanwhile, and the shards' place waits before the skip.
const (
	// A replay that has given something, and then nothing for replayPause, goes on in a new connection.
	replayPause = time.Second
	// Beyond mostSkips, the last one is widened.
	mostSkips = 1 << 16
)

// errReconnect is no failure: only a new connection can show what this one has left out.
var errReconnect = errors.New("the labeler may have more for a new connection")

// skip lies between two frames.
type skip struct{ after, before int64 }

// check is some skips, in order, and the place that the shards have once those are read.
type check struct {
	skips []skip
	place Place
}

// skipping is what one connection has yet to check. Only carry changes it.
type skipping struct {
	// highest is the highest number on this connection, and replayed the highest from before it.
	highest, replayed int64
	open              []skip
	checking          bool
	// held is the place before the first of them.
	held Place

	toCheck, checked chan check
}

func (s *skipping) holds() bool { return s.checking || len(s.open) > 0 }

// noteNumber precedes the taking of a frame.
func (r *reading) noteNumber(seq int64) {
	s := &r.skipping
	if seq-1 > s.highest && seq > s.replayed {
		if s.held = r.provenPlace(); len(s.open) == mostSkips {
			s.open[mostSkips-1].before = seq
		} else {
			s.open = append(s.open, skip{s.highest, seq})
		}
	}
	s.highest = max(s.highest, seq)
}

// provenPlace is the latest before which no label can be missing.
func (r *reading) provenPlace() Place {
	if held := r.unjudged.Load(); held != nil {
		return *held
	} else if r.skipping.holds() {
		return r.skipping.held
	}
	return r.latestPlace()
}

func (r *reading) latestPlace() Place {
	at := r.at
	if _, _, heard := r.progress.now(); !heard.IsZero() && !r.comparison.cut.Load() {
		at.HeardAt = heard.Unix()
	}
	return at
}

func (r *reading) beginCheck() {
	if s := &r.skipping; !s.checking && len(s.open) > 0 {
		s.toCheck <- check{s.open, r.latestPlace()}
		s.open, s.checking = nil, true
	}
}

// checkSkips does the checks. If the labeler allows no second connection, the first must make way.
func (r *reading) checkSkips(ctx context.Context) {
	for {
		var c check
		select {
		case c = <-r.skipping.toCheck:
		case <-ctx.Done():
			return
		}
		for left, worked := c.skips, time.Now(); len(left) > 0; {
			var err error
			if left, err = r.replay(ctx, left); err == nil {
				worked = time.Now()
			} else if r.progress.judgesBySigns() || time.Since(worked) > refusedFor {
				r.makeWay()
				return
			} else if !syncx.Sleep(ctx, askFor) {
				return
			}
		}
		r.skipping.checked <- c
	}
}

// replay passes on the frames in some skips, as far as one connection gives them, and returns the skips that are left.
func (r *reading) replay(ctx context.Context, skips []skip) ([]skip, error) {
	conn, err := r.Dial(ctx, streamURL(r.host, skips[0].after))
	if err != nil {
		return skips, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	for began, end, moved := time.Now(), skips[len(skips)-1].before, false; len(skips) > 0; {
		deadline := began.Add(emptyFor)
		if moved {
			deadline = time.Now().Add(replayPause)
		}
		_ = conn.SetReadDeadline(deadline) // The read fails too.
		f, err := readFrame(conn)
		switch {
		case moved && (err != nil || f.Seq > end): // That frame may be a new one.
			return skips, nil
		case os.IsTimeout(err) && time.Since(deadline) < time.Second: // It no longer has any of them.
			return nil, nil
		case err != nil:
			return skips, err
		case f.Seq <= 0 || !moved && f.Seq <= skips[0].after:
			continue
		}
		for moved = true; len(skips) > 0 && f.Seq >= skips[0].before; {
			skips = skips[1:]
		}
		if len(skips) > 0 && f.Seq > skips[0].after {
			select {
			case r.aside <- f:
				skips[0].after = f.Seq
			case <-ctx.Done():
				return skips, ctx.Err()
			}
		}
	}
	return nil, nil
}

// isStalled reports whether a new connection gets the frame that this one has long waited for.
func (r *reading) isStalled(ctx context.Context) bool {
	seq, movedAt, heard := r.progress.now()
	if time.Since(movedAt) < quietFor || r.Date().Sub(heard) < staleAfter {
		return false
	} else if last, _ := r.ask(ctx, seq, seq); last <= seq || !syncx.Sleep(ctx, replayPause) {
		return false
	}
	now, _, _ := r.progress.now()
	return now == seq
}
