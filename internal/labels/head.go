package labels

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// No frame says where a history ends, and neither a pause nor a label's date proves it. So a second connection asks for
// a cursor just ahead of the reading. FutureCursor proves that the labeler has nothing there yet. journal/labels.md has the rest.
const (
	// A question gets no answer if none comes in askFor.
	askFor = 5 * time.Second
	// Questions slow down to one in mostAskPause. After the history, they are asked only if nothing has shown the end for staleAfter.
	mostAskPause, staleAfter = 20 * time.Second, 30 * time.Second
	// A labeler that never says FutureCursor is at its end if the stream has stood for stillFor, and a new connection ends there too.
	stillFor = 20 * time.Second
	// One that admits to later numbers gets emptyFor instead. They may name frames that are deleted, or cannot be read.
	emptyFor = 5 * time.Minute
	// One that has refused every second connection for refusedFor is judged by the signs in the first.
	refusedFor = time.Minute
	// farAhead is more frames than any history has.
	farAhead  = 1 << 30
	mostHeads = 16
)

// head says that the labeler had no frame after seq at some date.
type head struct {
	seq  int64
	date time.Time
}

// progress knows when one connection last had all that its labeler had made.
type progress struct {
	caughtUp chan struct{} // closed once it has

	mu      sync.Mutex
	seq     int64
	movedAt time.Time
	heads   []head // not yet reached
	heard   time.Time
	bySigns bool
}

func (p *progress) reach(seq int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.seq, p.movedAt = seq, time.Now()
	p.passHeadsLocked()
}

func (p *progress) expect(h head) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.heads = append(p.heads[max(len(p.heads)-mostHeads, 0):], h)
	p.passHeadsLocked()
}

func (p *progress) passHeadsLocked() {
	p.heads = slices.DeleteFunc(p.heads, func(h head) bool {
		if h.seq <= p.seq {
			p.hearLocked(h.date)
		}
		return h.seq <= p.seq
	})
}

// sign takes a quiet stream or a new label for the end. That can keep a history fresh, but not end it.
func (p *progress) sign(date time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.bySigns || !p.heard.IsZero() {
		p.hearLocked(date)
	}
}

func (p *progress) judgeBySigns(on bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.bySigns = on
}

func (p *progress) judgesBySigns() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.bySigns
}

func (p *progress) hearLocked(date time.Time) {
	if p.heard.IsZero() {
		close(p.caughtUp)
	}
	if date.After(p.heard) {
		p.heard = date
	}
}

func (p *progress) now() (seq int64, movedAt, heard time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.seq, p.movedAt, p.heard
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// seekHead asks where the stream ends, whenever that is in doubt.
func (r *reading) seekHead(ctx context.Context) {
	doubted, answered := time.Now(), time.Now()
	for pause := quietFor - time.Second; syncx.Sleep(ctx, pause); pause = min(time.Since(doubted)/4, mostAskPause) {
		before, _, _ := r.progress.now()
		syncx.Sleep(ctx, time.Second)
		seq, _, heard := r.progress.now()
		if r.Date().Sub(heard) < staleAfter {
			doubted = time.Now()
			continue
		}
		if err := r.askForHead(ctx, seq, min(max(seq-before, 0), farAhead)); err != nil {
			r.progress.judgeBySigns(r.progress.judgesBySigns() || time.Since(answered) > refusedFor)
			continue
		} else if r.isStalled(ctx) {
			r.makeWay()
		}
		answered = time.Now()
		r.progress.judgeBySigns(false)
	}
}

// askForHead asks so far ahead of seq that a stream of this rate, in frames a second, cannot get there first.
func (r *reading) askForHead(ctx context.Context, seq, rate int64) error {
	if !r.refusesFuture {
		_, err := r.ask(ctx, seq+farAhead, seq+farAhead)
		if r.refusesFuture = errors.Is(err, errFutureCursor); !r.refusesFuture {
			return r.inferHead(ctx, rate)
		}
	}
	h := head{seq + 2*rate, r.Date()}
	_, err := r.ask(ctx, h.seq+1, h.seq)
	if errors.Is(err, errFutureCursor) {
		r.progress.expect(h)
		return nil
	} else if _, movedAt, _ := r.progress.now(); err == nil && (time.Since(movedAt) >= emptyFor || r.isOnlyListed(ctx)) {
		return r.inferHead(ctx, 0)
	}
	return err
}

// isOnlyListed reports whether the whole stream has aged out, and the listing will make up for it.
func (r *reading) isOnlyListed(ctx context.Context) bool {
	if seq, movedAt, _ := r.progress.now(); seq != 0 || time.Since(movedAt) < stillFor || !r.comparison.cut.Load() {
		return false
	}
	_, _, err := r.list(ctx, "")
	return err == nil
}

// inferHead takes silence for an answer, but only from a labeler that shows itself at work meanwhile:
// it sends the last frame again, or goes on in the first connection.
func (r *reading) inferHead(ctx context.Context, rate int64) error {
	seq, movedAt, _ := r.progress.now()
	if h := (head{seq, r.Date()}); min(time.Since(movedAt), r.Date().Sub(r.began)) >= stillFor {
		last, err := r.ask(ctx, max(seq-1, 0), seq)
		if err == nil && last == seq {
			r.progress.expect(h)
		}
		return err
	}
	h := head{seq + 1 + 2*rate*int64(askFor/time.Second), r.Date()}
	last, err := r.ask(ctx, h.seq, h.seq)
	if now, _, _ := r.progress.now(); err == nil && seq < now && now <= h.seq && (last == 0 || seq < last && last <= h.seq) {
		r.progress.expect(h)
	}
	return err
}

// ask reads from a cursor for askFor, or until a frame after upTo. It returns the number of the last frame, or 0.
func (r *reading) ask(ctx context.Context, cursor, upTo int64) (last int64, _ error) {
	conn, err := r.Dial(ctx, streamURL(r.host, cursor))
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	end := time.Now().Add(askFor)
	for err = conn.SetReadDeadline(end); err == nil && last <= upTo; {
		var f frame
		if f, err = readFrame(conn); f.Seq > 0 {
			last = f.Seq
		} else if f.other == max(last, cursor)+1 {
			last = f.other
		}
	}
	if os.IsTimeout(err) && time.Since(end) < time.Second { // Otherwise this node was held up, and may have missed the answer.
		err = nil
	}
	return last, err
}
