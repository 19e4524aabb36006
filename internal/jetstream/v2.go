package jetstream

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/gorilla/websocket"

	"github.com/larkfeed/atmirror/httpjson"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/feed"
)

const (
	// EventsPath is where clients of the second protocol connect.
	EventsPath = "/xrpc/" + lexicon

	lexicon     = "network.bsky.jetstream.subscribeEvents"
	subprotocol = "xrpc.v1.json"
	// envelope is followed by the message's kind.
	envelope    = `{"$type":"message","payload":{"$type":"` + lexicon + `#`
	microLayout = "2006-01-02T15:04:05.000000Z"
)

// A sync would have a client fetch the repo. None is sent, since a repair comes as commits.
var allKinds = []string{kindCommit, kindIdentity, kindAccount, "sync"}

// ServeEvents serves [EventsPath].
func (h *Handler) ServeEvents(w http.ResponseWriter, r *http.Request) {
	req, err := parseEventsRequest(parseQuery(r.URL.RawQuery), changelog.PositionAt(time.Now()))
	if err != nil {
		httpjson.WriteError(w, httpjson.Errorf(http.StatusBadRequest, "InvalidRequest", "%v", err))
		return
	} else if req.dictionary != 0 && req.dictionary != ownDictionary().id {
		httpjson.WriteError(w, httpjson.Errorf(http.StatusBadRequest, "UnknownZstdDictionary", "the current dictionary is %d", ownDictionary().id))
		return
	}
	p := &v2{eventsRequest: req}
	s := h.newSession(r, p, req.from, (req.seq>>(countBits+backBits)+1)*second, req.resumes)
	if p.tag = seqTagOf(s.loss); s.loss != 0 && (req.named > s.reached || req.seq != 0 && backOf(req.seq)%seqTags != p.tag) {
		s.doubtedUntil = max(s.doubtedUntil, req.from+second)
	}
	if s.misses() && req.seq != 0 {
		floor, _ := nextSeq(0, s.lostUntil+second, p.tag)
		httpjson.WriteError(w, httpjson.Errorf(http.StatusBadRequest, "CursorTooOld", "the log may lack events after this cursor; it has all from the seq %d", floor))
		return
	} else if !s.upgrade(w, r, websocket.Upgrader{Subprotocols: []string{subprotocol}}, nil) {
		return
	}
	if s.mayMissUntil() != 0 { // The reader learns why a connection has ended.
		_ = p.write(s.conn, fmt.Appendf(nil, envelope+`info",%s}}`, s.outdated()))
	}
	h.serve(r, s, request{filter: req.filter})
}

// eventsRequest is what a connection of the second protocol begins with.
type eventsRequest struct {
	filter
	kinds      []string
	dictionary uint64
	resumes    bool
	from       uint64 // the first position to send
	named      uint64 // the position in its cursor, which may be later
	seq        uint64 // the last that the client has had, or 0
}

func parseEventsRequest(q url.Values, now uint64) (req eventsRequest, err error) {
	var cursor, maxBytes uint64
	for name, n := range map[string]*uint64{"cursor": &cursor, "maxMessageSizeBytes": &maxBytes, "zstdDictionary": &req.dictionary} {
		if *n, err = strconv.ParseUint(cmp.Or(q.Get(name), "0"), 10, 63); err != nil {
			return req, fmt.Errorf("%s must be a whole number, and not negative", name)
		}
	}
	if req.kinds = distinct(q["kinds"]); len(req.kinds) == 0 {
		req.kinds = allKinds
	} else if slices.ContainsFunc(req.kinds, func(kind string) bool { return !slices.Contains(allKinds, kind) }) {
		return req, fmt.Errorf("the kinds are %q", allKinds)
	} else if q.Get("collections") != "" && !slices.Contains(req.kinds, kindCommit) {
		return req, errors.New("collections chooses among commits, which kinds leaves out")
	}
	switch req.from, req.resumes = now, q.Get("cursor") != ""; {
	case cursor >= firstTime: // Another node's clock may be ahead, so these err towards repeats.
		req.from, req.named = min(cursor, now), cursor
	case req.resumes:
		req.from, req.named, req.seq = min(positionOf(cursor), now), positionOf(cursor), cursor
	}
	if _, err := nextSeq(req.seq, now, 0); err != nil {
		return req, errors.New("the cursor is no seq of this mirror's")
	}
	req.filter, err = wishes{q["collections"], q["dids"], int(maxBytes)}.check()
	return req, err
}

// v2 is one connection's second protocol.
type v2 struct {
	eventsRequest
	tag uint64
}

// appendEvent gives unsent as the event's time, since clients also go on from that.
func (p *v2) appendEvent(dst []byte, e *event, unsent uint64) (_ []byte, err error) {
	if !slices.Contains(p.kinds, e.kind) {
		return dst, nil
	}
	if p.seq, err = nextSeq(p.seq, unsent, p.tag); err != nil {
		return nil, err
	}
	var buf [len(microLayout)]byte
	date := changelog.TimeOf(unsent).UTC().AppendFormat(buf[:0], microLayout)
	dst = append(append(dst, envelope...), e.kind...)
	dst = strconv.AppendUint(append(dst, `","seq":`...), p.seq, 10)
	dst = feed.AppendString(append(dst, `,"did":`...), e.did)
	dst = append(append(dst, `,"time":"`...), date...)
	dst = append(append(append(dst, `","witnessedAt":"`...), date...), `",`...)
	if e.kind == kindCommit {
		return append(append(dst, e.fields...), "}}"...), nil
	}
	return append(append(append(feed.AppendString(dst, e.kind), ":{"...), e.fields...), "}}}"...), nil
}

func (p *v2) write(conn *websocket.Conn, message []byte) error {
	if p.dictionary == 0 {
		return conn.WriteMessage(websocket.TextMessage, message)
	}
	return conn.WriteMessage(websocket.BinaryMessage, ownDictionary().encoder.EncodeAll(message, nil))
}

func (*v2) read([]byte) (*filter, error) { return nil, errors.New("this stream takes no messages") }

func (p *v2) lapsed(conn *websocket.Conn) {
	message := feed.AppendString([]byte(`{"$type":"error","error":"ConsumerTooSlow","message":`), "the log lacks events that you had yet to get")
	_ = p.write(conn, append(message, '}')) // It is closed either way.
}
