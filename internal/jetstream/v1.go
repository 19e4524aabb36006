package jetstream

import (
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/gorilla/websocket"

	"github.com/larkfeed/atmirror/httpjson"
	"github.com/larkfeed/atmirror/internal/feed"
)

// Path is where clients of the first protocol connect.
const Path = "/subscribe"

func (h *Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	req, err := parseRequest(r)
	if err != nil {
		httpjson.WriteError(w, httpjson.Errorf(http.StatusBadRequest, "InvalidRequest", "%v", err))
		return
	}
	from, stamp := req.start(time.Now())
	p := &v1{stamp: stamp}
	s := h.newSession(r, p, from, 0, req.cursor != 0)
	if p.tag = tagOf(s.loss); hasOtherTag(req.cursor, s.loss) {
		s.doubtedUntil = max(s.doubtedUntil, from+second)
	}
	s.deflates = strings.Contains(strings.Join(r.Header.Values("Sec-WebSocket-Extensions"), ","), "permessage-deflate")
	var header http.Header
	if until := s.mayMissUntil(); until != 0 {
		header = http.Header{LostHeader: {strconv.FormatUint(until, 10)}}
	}
	if !s.upgrade(w, r, websocket.Upgrader{EnableCompression: true}, header) {
		return
	}
	// Few libraries show a header. A cursor from before the mirror only asks for all that there is.
	if header != nil && !s.young && from >= wholeSeconds(s.began) {
		info, _ := p.appendEvent(nil, &event{kind: "info", fields: s.outdated()}, s.unsent)
		_ = p.write(s.conn, info) // The reader learns why a connection has ended.
	}
	h.serve(r, s, req)
}

// v1 is one connection's first protocol.
type v1 struct {
	stamp uint64 // the last time_us
	tag   uint64
}

func (p *v1) appendEvent(dst []byte, e *event, unsent uint64) ([]byte, error) {
	p.stamp = nextStamp(p.stamp, unsent, p.tag)
	dst = feed.AppendString(append(dst, `{"did":`...), e.did)
	dst = strconv.AppendUint(append(dst, `,"time_us":`...), p.stamp, 10)
	dst = append(append(dst, `,"kind":"`...), e.kind...)
	dst = append(append(dst, `","`...), e.kind...)
	return append(append(append(dst, `":{`...), e.fields...), "}}"...), nil
}

func (*v1) write(conn *websocket.Conn, message []byte) error {
	return conn.WriteMessage(websocket.TextMessage, message)
}

func (*v1) read(message []byte) (*filter, error) { return parseUpdate(message) }

func (*v1) lapsed(*websocket.Conn) {}
