package virtual

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/memnet"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

// village is a network of a few accounts whose servers, unlike the simulator's, each have a mind of their own.
// A test changes it only inside with.
type village struct {
	t       *testing.T
	net     *memnet.Network
	sockets *memnet.Process

	mu            sync.Mutex
	people        []*person
	hosts, relays []*server
	directory     *server
	operations    []operation
	lossy         bool // no event reaches a stream
}

type person struct {
	*verifytest.Repo
	host   *server
	status string // at its host
	moved  bool
}

const deleted = "deleted"

type operation struct {
	of   *person
	made time.Time
	line map[string]any
}

// server is a host, a relay or the directory.
type server struct {
	url                  string
	fails                map[string]int           // by method, or for all under ""
	evades               int                      // a host's reply about an account that it lacks, in place of RepoNotFound
	unlisted             bool                     // a host lists none of its accounts
	allActive            bool                     // a host lists every account as active
	slowStatus           time.Duration            // before getRepoStatus is answered
	cuts                 bool                     // a host's exports break off
	terse                bool                     // a host answers with no bytes if it has nothing after since
	refuses              *person                  // a host calls this account active, and gives no export of it
	awaits               *person                  // a host has yet to be given this account
	unaware              *person                  // a relay has not heard this account's status from its host
	buries               *person                  // the directory calls this DID dead, with no operation to show for it
	misplaces            *person                  // the directory gives this DID the second host, likewise
	exportLag, lookupLag time.Duration            // before the directory shows an operation there
	redirect             *server                  // a host sends every request there
	hasPage              bool                     // a relay answers getRepo with a web page
	bans                 bool                     // a relay bans the first host
	omitsOwn             bool                     // a relay does not list those that it has taken down
	hangsUp              bool                     // a stream ends after its first frames
	apologizes           bool                     // a stream has only an unreadable message, and ends
	overstates           bool                     // a host's getRepoStatus gives a later revision than was signed, and no head
	listsAll             bool                     // a relay lists those that are not active too
	clockAhead           time.Duration            // by its Date headers
	undated              bool                     // it gives the date only when it is asked for nothing else
	slowList             time.Duration            // before a listing is answered
	slow                 map[string]time.Duration // before a method is answered, or all under ""
	says                 map[*person]string       // a relay's own takedowns, or the status of a copy that was left at a host
	frames               [][]byte
	forgotten            int           // so many frames cannot be replayed
	sent                 chan struct{} // closed at the next frame
	asked                map[string]int
}

func newVillage(t *testing.T, people int) *village {
	v := &village{t: t, net: memnet.New(memnet.Config{Seed: *from})}
	v.sockets = v.net.Process(worldMachine)
	v.directory = v.serve(v.asDirectory)
	for range 2 {
		v.hosts, v.relays = append(v.hosts, v.serve(v.asHost)), append(v.relays, v.serve(v.asRelay))
	}
	v.grow(people)
	return v
}

// grow adds accounts of which no stream tells.
func (v *village) grow(to int) {
	for i := len(v.people); i < to; i++ {
		p := &person{Repo: verifytest.NewRepo(verifytest.DID(i + 1)), host: v.hosts[i%2]}
		v.people = append(v.people, p)
		v.operate(p)
		v.commit(p)
		v.commit(p)
	}
	v.gap()
}

func (v *village) with(change func()) {
	v.mu.Lock()
	defer v.mu.Unlock()
	change()
}

func (v *village) serve(answer func(s *server, method string, r *http.Request) (int, any)) *server {
	listener, err := v.sockets.Listen("127.0.0.1:0")
	require.NoError(v.t, err)
	s := &server{
		url: "http://" + listener.Addr().(*net.TCPAddr).String(), sent: make(chan struct{}),
		fails: map[string]int{}, says: map[*person]string{}, asked: map[string]int{},
	}
	go http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { //nolint:errcheck,gosec // It ends with the sockets.
		method := r.URL.Path[strings.LastIndexAny(r.URL.Path, "./")+1:]
		var code int
		var body any
		var delay time.Duration
		v.with(func() {
			s.asked[method]++
			w.Header().Set("Date", time.Now().Add(s.clockAhead).UTC().Format(http.TimeFormat))
			if s.undated && method != "_health" {
				w.Header()["Date"] = nil
			}
			if code = cmp.Or(s.fails[method], s.fails[""]); code == 0 && method != "subscribeRepos" {
				code, body = answer(s, method, r)
				delay = pick(method == "listRepos", s.slowList, pick(method == "getRepoStatus", s.slowStatus, cmp.Or(s.slow[method], s.slow[""])))
			}
		})
		if s.redirect != nil {
			http.Redirect(w, r, s.redirect.url+r.URL.RequestURI(), http.StatusTemporaryRedirect)
			return
		}
		if time.Sleep(delay); code == 0 {
			v.stream(s, w, r)
			return
		}
		data, raw := body.([]byte)
		if !raw && body != nil {
			data, _ = json.Marshal(body)
		}
		w.WriteHeader(code)
		_, _ = w.Write(data)
	}))
	return s
}

func (v *village) stream(s *server, w http.ResponseWriter, r *http.Request) {
	conn, err := new(websocket.Upgrader).Upgrade(w, r, nil)
	if err != nil {
		return
	}
	defer conn.Close()
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		_, _, _ = conn.NextReader() // It answers pings until the mirror hangs up.
	}()
	next, err := strconv.Atoi(r.FormValue("cursor"))
	v.with(func() { next = pick(err == nil, max(next-1, s.forgotten), len(s.frames)) })
	for {
		var frames [][]byte
		var sent chan struct{}
		var hangsUp bool
		v.with(func() {
			hangsUp = s.hangsUp || s.apologizes
			if s.apologizes {
				frames, sent = [][]byte{[]byte("sorry")}, s.sent
			} else if next >= s.forgotten {
				frames, sent, next = s.frames[next:], s.sent, len(s.frames)
			}
		})
		if sent == nil {
			return
		}
		for _, frame := range frames {
			if frame != nil {
				_ = conn.WriteMessage(websocket.BinaryMessage, frame)
			}
		}
		if hangsUp {
			return
		}
		select {
		case <-sent:
		case <-closed:
			return
		}
	}
}

func (v *village) send(frame func(atp.Seq) []byte, to ...*server) {
	for _, s := range pick(v.lossy, nil, to) {
		s.frames = append(s.frames, frame(atp.Seq(len(s.frames)+1)))
		close(s.sent)
		s.sent = make(chan struct{})
	}
}

// gap has each stream hang up, and go on past the cursor.
func (v *village) gap() {
	v.lossy = false
	for _, s := range slices.Concat(v.relays, v.hosts) {
		s.frames = append(s.frames, nil)
		s.forgotten = len(s.frames)
	}
	v.chatter()
}

// chatter sends an event about a stranger, which gives a reader its place in each stream.
func (v *village) chatter() {
	stranger := verifytest.NewRepo(verifytest.DID(999))
	v.send(func(seq atp.Seq) []byte { return stranger.IdentityFrame(seq, "") }, slices.Concat(v.relays, v.hosts)...)
}

// inGap makes changes whose events are lost.
func (v *village) inGap(change func()) {
	v.with(func() {
		v.lossy = true
		change()
		v.gap()
	})
}

// silently makes changes whose events are lost with no sign.
func (v *village) silently(change func()) {
	v.with(func() {
		v.lossy = true
		change()
		v.lossy = false
	})
}

// publish sends an event of a host's, which the relays pass on unless they have taken the account down.
func (v *village) publish(p *person, frame func(atp.Seq) []byte) {
	v.send(frame, append(slices.DeleteFunc(slices.Clone(v.relays), func(s *server) bool { return s.says[p] != "" }), p.host)...)
}

func (v *village) commit(p *person) {
	v.publish(p, p.Commit(verifytest.Put("app.test.note/a", map[string]any{"after": p.Head().Rev.String()})).Frame)
}

func (v *village) setStatus(p *person, status string) {
	p.status = status
	v.publish(p, func(seq atp.Seq) []byte { return p.AccountFrame(seq, status) })
}

// hold is a relay's takedown, or with "" its end.
func (v *village) hold(relay *server, p *person, status string) {
	relay.says[p] = status
	v.send(func(seq atp.Seq) []byte { return p.AccountFrame(seq, cmp.Or(status, p.status)) }, relay)
}

// move leaves a copy with some status at the old host.
func (v *village) move(p *person, left string) {
	p.host.says[p], p.moved = left, true
	p.host = pick(p.host == v.hosts[0], v.hosts[1], v.hosts[0])
	delete(p.host.says, p)
	p.Rotate()
	v.operate(p)
	v.publish(p, func(seq atp.Seq) []byte { return p.IdentityFrame(seq, "") })
	v.publish(p, p.SyncFrame)
}

func (v *village) operate(p *person) {
	type object = map[string]any
	known := slices.ContainsFunc(v.operations, func(op operation) bool { return op.of == p })
	v.operations = append(v.operations, operation{p, time.Now(), object{
		"seq": len(v.operations) + 1, "did": p.DID, "createdAt": time.Now().UTC().Format(time.RFC3339Nano), "operation": object{
			"type": "plc_operation", "prev": pick[any](known, "earlier", nil), "verificationMethods": object{"atproto": "did:key:" + p.Key().String()},
			"services": object{"atproto_pds": object{"type": "AtprotoPersonalDataServer", "endpoint": p.host.url}},
		},
	}})
}

func (v *village) find(did string) *person {
	if i := slices.IndexFunc(v.people, func(p *person) bool { return p.DID == did }); i >= 0 {
		return v.people[i]
	}
	return nil
}

func (v *village) asDirectory(s *server, method string, r *http.Request) (int, any) {
	p := v.find(strings.Split(r.URL.Path, "/")[1])
	var log []any
	var export []byte
	after, _ := strconv.Atoi(r.FormValue("after"))
	since, err := time.Parse(time.RFC3339, r.FormValue("after"))
	dated, lines := err == nil, 0
	for i, op := range v.operations {
		if op.of == p && (log == nil || time.Since(op.made) >= s.lookupLag) {
			log = append(log, op.line)
		}
		// A search by date gets short pages, as if the directory were busy.
		if method == "export" && i >= after && time.Since(op.made) >= s.exportLag && (!dated || op.made.After(since) && lines < 16) {
			lines++
			line, _ := json.Marshal(op.line)
			export = append(append(export, line...), '\n')
		}
	}
	switch {
	case method == "export":
		return http.StatusOK, export
	case log == nil:
		return http.StatusNotFound, map[string]any{"message": "DID not registered: " + method}
	case method == "audit":
		return http.StatusOK, log
	case p == s.buries:
		return http.StatusGone, map[string]any{"message": "DID not available: " + method}
	}
	return http.StatusOK, fmt.Appendf(nil, `{"id":%q,"verificationMethod":[{"id":"#atproto","type":"Multikey","controller":%[1]q,"publicKeyMultibase":%q}],
		"service":[{"id":"#atproto_pds","type":"AtprotoPersonalDataServer","serviceEndpoint":%q}]}`, p.DID, p.Key().String(), pick(p == s.misplaces, v.hosts[1], p.host).url)
}

func row(p *person, status string) any {
	return map[string]any{"did": p.DID, "rev": p.Head().Rev.String(), "head": p.Head().CID.String(), "active": status == "", "status": status}
}

func (v *village) list(statusOf func(*person) (status string, listed bool)) (int, any) {
	rows := []any{}
	for _, p := range v.people {
		if status, listed := statusOf(p); listed {
			rows = append(rows, row(p, status))
		}
	}
	return http.StatusOK, map[string]any{"repos": rows}
}

func (v *village) asHost(s *server, method string, r *http.Request) (int, any) {
	statusOf := func(p *person) (string, bool) {
		status := pick(p.host == s && p != s.awaits, p.status, cmp.Or(s.says[p], deleted))
		return pick(s.allActive && method == "listRepos", "", status), status != deleted && (method != "listRepos" || !s.unlisted)
	}
	p := v.find(r.FormValue("did"))
	if method == "listRepos" {
		return v.list(statusOf)
	} else if method == "describeServer" {
		return http.StatusOK, map[string]any{"did": "did:web:host.test", "availableUserDomains": []any{}}
	} else if p == nil {
		return http.StatusNotImplemented, nil
	}
	switch status, has := statusOf(p); {
	case !has && s.evades != 0:
		return s.evades, map[string]any{"error": "InvalidRequest"}
	case !has:
		return http.StatusBadRequest, map[string]any{"error": "RepoNotFound"}
	case method == "getRepoStatus" && s.overstates:
		return http.StatusOK, map[string]any{"did": p.DID, "rev": (p.Head().Rev + 1000).String(), "active": true}
	case method == "getRepoStatus":
		return http.StatusOK, row(p, status)
	case status != "":
		return http.StatusBadRequest, map[string]any{"error": "Repo" + strings.ToUpper(status[:1]) + status[1:]}
	case method == "getLatestCommit":
		return http.StatusOK, map[string]any{"cid": p.Head().CID.String(), "rev": p.Head().Rev.String()}
	}
	if p == s.refuses {
		return http.StatusBadRequest, map[string]any{"error": "RepoDeactivated"}
	}
	if s.terse && r.FormValue("since") == p.Head().Rev.String() {
		return http.StatusOK, nil
	}
	export := p.Export()
	return http.StatusOK, export[:pick(s.cuts, len(export)/2, len(export))]
}

func (v *village) asRelay(s *server, method string, r *http.Request) (int, any) {
	statusOf := func(p *person) (string, bool) {
		status := cmp.Or(s.says[p], pick(p == s.unaware, "", p.status))
		return status, status == "" || s.listsAll && (!s.omitsOwn || s.says[p] == "")
	}
	switch p := v.find(r.FormValue("did")); {
	case method == "listHosts":
		return http.StatusOK, map[string]any{"hosts": []any{map[string]any{"hostname": v.hosts[0].url, "status": pick(s.bans, "banned", "active")}, map[string]any{"hostname": v.hosts[1].url}}}
	case method == "listRepos":
		return v.list(statusOf)
	case method == "getRepo" && s.hasPage:
		return http.StatusOK, []byte("<html>Back soon.</html>")
	case method == "getRepo" && p != nil:
		return http.StatusOK, p.Export()
	case p != nil:
		status, _ := statusOf(p)
		return http.StatusOK, row(p, status)
	}
	return http.StatusNotFound, map[string]any{"error": "RepoNotFound"}
}
