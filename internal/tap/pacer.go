package tap

import (
	"context"
	"net"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/gorilla/websocket"

	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	// A round is as many events as the client has acked in about roundFor, and leastRound more.
	roundFor   = time.Second
	leastRound = 4
	// pieceBytes is the size at which a write takes no further event. It is less than a client reads at once.
	pieceBytes = 32 << 10
	// pongPatience is how long a ping waits before it is first repeated. A client that has answered none by then is not paced.
	pongPatience = time.Second
)

// pacer writes events no further ahead of a client than it can handle in a second or two.
//
// The npm client reads only while it has few events in hand, and ends the connection unless it
// reads a pong every 10 s. With events in hand it then hangs for good. So events go in rounds,
// each closed by a ping, and the next waits for the answer. That shows that they were read.
// Acks could not: a client may save them up, or never send some. In case the client slows down
// within a round, each write also ends with a pong that nobody asked for, as the protocol allows.
type pacer struct {
	conn *websocket.Conn
	// These are for the connection's reader too.
	acks   atomic.Int64  // in this period
	read   atomic.Uint64 // the last round whose ping has been answered
	ponged syncx.Signal
	hand   hand

	rounds     uint64 // that have been written whole
	room       int    // events left of the next
	waived     bool   // the wait for a first pong is over
	period     time.Time
	lastPeriod float64 // acks in roundFor
}

func newPacer(conn *websocket.Conn) *pacer {
	p := &pacer{conn: conn, ponged: syncx.NewSignal(), period: time.Now()}
	conn.SetPongHandler(func(text string) error {
		if round, err := strconv.ParseUint(text, 10, 64); err == nil && round > p.read.Load() {
			p.hand.answered()
			p.read.Store(round)
			p.ponged.Raise()
		}
		return nil
	})
	return p
}

// notePings must follow the setting of the handler that answers them.
func (p *pacer) notePings() {
	answer := p.conn.PingHandler()
	p.conn.SetPingHandler(func(text string) error {
		if p.read.Load() == 0 {
			p.hand.locked(func() { p.hand.heed = true })
		}
		return answer(text)
	})
}

func (p *pacer) acked(id uint64) {
	p.acks.Add(1)
	p.hand.acked(id)
}

// awaitRoom returns once at least one event may be written.
func (p *pacer) awaitRoom(ctx context.Context) error {
	for patience := pongPatience; p.read.Load() < p.rounds && (p.read.Load() > 0 || !p.waived); {
		select {
		case <-p.ponged:
		case <-time.After(patience):
			// A library that is busy writing may pass over a ping. Another ends the connection if it reads many at once.
			p.waived, patience = true, 2*patience
			if _, err := p.conn.NetConn().Write(p.appendPing(nil)); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if took := time.Since(p.period); took >= roundFor {
		p.lastPeriod, p.period = float64(p.acks.Swap(0))*float64(roundFor)/float64(took), time.Now()
	}
	if acks := max(int(p.lastPeriod), int(p.acks.Load())); p.room == 0 {
		p.room = p.hand.round(acks)
	} else {
		p.room = min(p.room, leastRound+acks)
	}
	return ctx.Err()
}

// write sends the first of some frames, and returns the rest. Each call on the socket has
// only whole frames, so that a pong from the library cannot land inside one.
func (p *pacer) write(frames []byte, before func(piece []byte)) (rest []byte, err error) {
	n := 0
	for ; n < len(frames) && n < pieceBytes && p.room > 0; p.room-- {
		size := frameSize(frames[n:])
		p.hand.sent(frames[n:n+size], p.rounds == 0)
		n += size
	}
	before(frames[:n])
	controls := []byte{finalPong, 0}
	if p.room == 0 {
		p.rounds++
		p.hand.locked(func() { p.hand.asked = time.Now() })
		controls = p.appendPing(controls)
	}
	_, err = (&net.Buffers{frames[:n], controls}).WriteTo(p.conn.NetConn())
	return frames[n:], err
}

func (p *pacer) appendPing(dst []byte) []byte {
	round := strconv.FormatUint(p.rounds, 10)
	return append(append(dst, finalPing, byte(len(round))), round...)
}
