package identity

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gorilla/websocket"
)

// The stream is opened again after so many intervals, or after the longer wait if it never sent an entry.
const reopenPolls, absentPolls = 10, 600

// Dial opens a WebSocket.
type Dial = func(ctx context.Context, url string) (*websocket.Conn, error)

// stream is a connection to the export's WebSocket. It only brings entries sooner than a poll
// would, and for less. Polls go on beside it, so whatever ends or stalls it loses nothing.
type stream struct {
	lines   chan exportLine // nil without a connection; closed at its end
	stop    context.CancelFunc
	reading sync.WaitGroup
	joined  atomic.Bool // it has repeated our last entry, so it has our numbering and left nothing out
	openAt  time.Time
	// leftToPolls is the last entry that it has brought in vain.
	leftToPolls int64
}

func (s *stream) isOpen() bool { return s.lines != nil && s.joined.Load() }

func (s *stream) close() {
	if s.lines != nil {
		s.stop()
		s.reading.Wait()
		s.lines, s.leftToPolls = nil, 0
	}
}

func (rd *reader) openStream(ctx context.Context) {
	s := &rd.stream
	if rd.Dial == nil || s.lines != nil || time.Now().Before(s.openAt) {
		return
	}
	target, last := "ws"+strings.TrimPrefix(rd.exportURL(), "http")+"/stream?cursor="+rd.after(), rd.position
	ctx, s.stop = context.WithCancel(ctx)
	s.lines = make(chan exportLine, pageLines)
	s.joined.Store(false)
	s.reading.Go(func() {
		defer close(s.lines)
		if conn, err := rd.Dial(ctx, target); err == nil {
			s.read(ctx, conn, last)
		}
	})
}

func (s *stream) read(ctx context.Context, conn *websocket.Conn, last position) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	conn.SetReadLimit(maxDocumentBytes) // A longer entry is left to a poll.
	for {
		_, text, err := conn.ReadMessage()
		if err != nil {
			return
		}
		l, err := parseLine(string(text))
		switch {
		case err != nil:
			return
		case l.other && l.Seq == 0:
			continue
		case s.joined.Load() && l.Seq > last.Seq:
			last.Seq = l.Seq
		case l.Seq == last.Seq && l.DID == last.DID:
			s.joined.Store(true)
			continue
		default:
			return
		}
		select {
		case s.lines <- l:
		case <-ctx.Done():
			return
		}
	}
}

// streamed takes the entries that the stream has brought, if any are new.
func (rd *reader) streamed() (page rawPage, ok bool) {
	s := &rd.stream
	var lines []exportLine
	for waiting := true; waiting && len(lines) < pageLines; {
		select {
		case l, open := <-s.lines:
			if !open {
				rd.endStream()
			} else if l.Seq == rd.Seq+int64(len(lines))+1 {
				lines = append(lines, l)
			} else {
				s.leftToPolls = l.Seq // Only a poll can show that no entry has the numbers between.
			}
		default:
			waiting = false
		}
	}
	if len(lines) == 0 {
		return page, false
	}
	page, _, _ = rd.advance(lines, true) // They are in order.
	page.CaughtUp, rd.heardAt = len(lines) < pageLines, time.Now()
	return page, true
}

// checkNumbering follows a poll. One that lacks our last entry is only behind if a new connection to the stream still has that.
func (rd *reader) checkNumbering() {
	switch s := &rd.stream; {
	case rd.emptyPolls == maxEmptyPolls/2:
		s.close()
		s.openAt = time.Time{}
	case rd.emptyPolls > maxEmptyPolls/2 && s.isOpen():
		rd.emptyPolls = 0
	}
}

func (rd *reader) endStream() {
	s := &rd.stream
	s.close()
	if s.openAt = time.Now().Add(absentPolls * rd.poll); s.joined.Load() {
		s.openAt = time.Now().Add(reopenPolls * rd.poll)
	}
}
