package tap

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/handles"
	"github.com/larkfeed/atmirror/internal/store"
)

// An ack does not say which copy of an event it is for, and a handler runs on when its connection ends. So an app may apply a copy
// after later events. No event waits for that. The copy is doubted: its shard notes what it said (ledger.go), and once it can no longer
// be applied, logs a mend of whatever is no longer so. journal/tap-mends.md has the reasons.
//
// A copy is doubted by whoever knows of it:
//   - the queue, if it is the second, or is in flight as the logs are read again;
//   - a webhook's poster, if its request fails or outlasts the lease;
//   - a client's connection, if its ack comes late or never (written.go).
//
// Nobody knows what a hub has sent as it fails. So the next one has all mended that such a copy could undo: whatever it sends but creates.

// leastPatience is how long an app may take over an event, whatever the ack timeout.
const leastPatience = postTimeout

// doubtTime is how long a copy may be applied after it has left the queue. It can be written for as long as a lease.
func doubtTime(ackTimeout time.Duration) time.Duration {
	return max(ackTimeout, leastPatience) + leaseFor
}

// eventHead returns an event as far as its record's content.
func eventHead(event []byte) []byte {
	const cidField = `cid":"` // No earlier name ends so, and no earlier value holds a quote.
	at := bytes.Index(event, []byte(cidField))
	if at < 0 {
		return event
	}
	at += len(cidField)
	return event[:at+bytes.IndexByte(event[at:], '"')+1]
}

// parseEvent takes an event, or its head.
func parseEvent(event []byte) (did string, said store.Said) {
	var e struct {
		Record   struct{ DID, Collection, RKey, CID string }
		Identity struct{ DID, Handle, Status string }
	}
	if event = eventHead(event); event[len(event)-1] == '"' {
		event = slices.Concat(event, []byte("}}"))
	}
	_ = json.Unmarshal(event, &e) // The renderer has written it.
	did, text := e.Identity.DID, e.Identity.Handle
	if said.Status = e.Identity.Status; did == "" {
		did, text, said.Path = e.Record.DID, e.Record.CID, e.Record.Collection+"/"+e.Record.RKey
	}
	if text != "" && text != handles.None {
		said.Sum = changelog.SaidSum(text)
	}
	return did, said
}

func isCreate(frame []byte) bool {
	return bytes.Contains(eventHead(frame), []byte(`,"action":"create"`))
}

// takeover is what a hub knows of the one that had a shard before it.
type takeover struct {
	acksUntil time.Time // Its copies may be applied, and acked, until then.
	until     time.Time // And this hub's own copies of the same events, for which those acks were taken.
	before    uint64    // It has read nothing from this position on.
}

// follow notes that another hub had a shard until a connection took it over. That one may go on reading until its next audit.
func (q *queue) follow(shard int, own store.Connection) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if w, before := &q.windows[shard], own.Opened+uint64(leaseFor.Microseconds()); w.takeover.before != before {
		w.takeover = takeover{q.now().Add(q.doubtFor), q.now().Add(q.doubtFor), before}
	}
}

// noteSendingLocked must see each run that is given to a client.
func (q *queue) noteSendingLocked(r *run, again bool) {
	w := &q.windows[r.shard]
	earlier, wentOut := w.wentOut[runName{r.did, r.at}]
	if wentOut = wentOut && q.now().Before(earlier.until); wentOut && !again {
		r.since, r.strikes = earlier.since, earlier.strikes
	}
	if again || wentOut && !r.client.posts {
		q.noteSecondCopyLocked(r, slices.Clone(r.events))
	}
	if !again && (!q.ledger.stores() || w.repeats.busy()) {
		q.keepRepeatsLocked(r)
	}
	if again || !r.undoes || !q.ledger.stores() || !q.now().Before(w.takeover.until) || r.mend && r.at >= w.takeover.before {
		return
	}
	for _, frame := range r.events {
		if frame != nil && !isCreate(frame) {
			_, said := parseEvent(frameEvent(frame))
			said.Undone = !r.mend // What a mend follows had its time before. Or else mends would never end while hubs move.
			q.ledger.add(r.shard, doubt{r.did, said, w.takeover.until, r.at})
		}
	}
}

// noteAckLocked must see each ack. After a takeover it may be for the last hub's copy, while this one's is yet to be applied.
func (q *queue) noteAckLocked(r *run, i uint64) {
	t := &q.windows[r.shard].takeover
	if r.at >= t.before || r.client.posts || !q.now().Before(t.acksUntil) {
		return
	} else if t.until = q.now().Add(q.doubtFor); r.client.reports && r.client.written.Load()+r.bytesAfter(i) < r.end {
		q.noteSecondCopyLocked(r, [][]byte{r.events[i]})
	}
}

// bytesAfter returns how much of a run, at least, was sent after one of its events.
func (r *run) bytesAfter(i uint64) (n uint64) {
	for _, frame := range r.events[i+1:] {
		n += uint64(len(frame))
	}
	return n
}

func (q *queue) noteSecondCopyLocked(r *run, frames [][]byte) {
	c, w := *r, &q.windows[r.shard]
	if c.events, w.secondCopies = frames, append(w.secondCopies, &c); !q.ledger.stores() {
		q.doubtLocked(r, q.now().Add(q.doubtFor), frames...)
	}
}

// doubtLocked doubts some events of a run until a time.
func (q *queue) doubtLocked(r *run, until time.Time, frames ...[]byte) {
	if !q.ledger.stores() {
		q.doubtInMemoryLocked(r, until, frames)
		return
	}
	for _, frame := range frames {
		if frame != nil {
			_, said := parseEvent(frameEvent(frame))
			// The shard does not know a handle's verdict. An app that is late with every event must not get mends for ever.
			said.Undone = r.identity && !r.deletion && (!r.mend || q.checking[r.did] != nil)
			q.ledger.add(r.shard, doubt{r.did, said, until, r.at})
		}
	}
}

// doubtSecondCopiesLocked doubts those that have reached their clients, or else all. A slow client's batch can wait for a minute.
func (q *queue) doubtSecondCopiesLocked(w *window, all bool) {
	w.secondCopies = slices.DeleteFunc(w.secondCopies, func(r *run) bool {
		reached := all || r.client.gone || !r.client.isBefore(r.end)
		if reached || !q.ledger.stores() {
			q.doubtLocked(r, q.now().Add(q.doubtFor), r.events...)
		}
		return reached
	})
}

// runName is the same in each reading. Some runs share one.
type runName struct {
	did string
	at  uint64
}

// sending is that of a run in an earlier reading, which may be acked until a time.
type sending struct {
	since, until time.Time
	strikes      uint8
}

// inheritDoubts takes over from a queue that has stopped only so that the logs are read again. What that had in flight goes out once more.
func (q *queue) inheritDoubts(from *queue) {
	from.mu.Lock()
	defer from.mu.Unlock()
	q.mu.Lock()
	defer q.mu.Unlock()
	for shard := range from.windows {
		w := &from.windows[shard]
		from.doubtSecondCopiesLocked(w, true)
		maps.DeleteFunc(w.wentOut, func(_ runName, s sending) bool { return s.until.Before(from.now()) })
		went := map[runName]sending{}
		maps.Copy(went, w.wentOut)
		for _, r := range w.runs {
			if r.client != nil && r.state != done {
				from.strikeLocked(r)
				went[runName{r.did, r.at}] = sending{r.since, from.now().Add(from.doubtFor), r.strikes}
				from.doubtLocked(r, from.now().Add(from.doubtFor), r.events...)
			}
		}
		heir := &q.windows[shard]
		heir.takeover, heir.repeats, heir.wentOut = w.takeover, w.repeats.bequeath(), went
	}
}

// doubtedFrom returns a position of a shard's log that the saved one must stay before, so that the next hub mends what is not stored.
func (q *queue) doubtedFrom(shard int) uint64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	w := &q.windows[shard]
	at := min(q.ledger.unstoredFrom(shard), w.repeats.doubtedFrom())
	for _, r := range w.secondCopies {
		at = min(at, r.at)
	}
	return at
}
