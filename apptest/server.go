package apptest

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/gorilla/websocket"

	"github.com/larkfeed/atmirror/httpjson"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/machine"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// These addresses are on the test's own network, which is in memory.
const (
	nodeAddress  = "127.0.0.1:2480"
	relayURL     = "http://127.0.0.2:2470"
	directoryURL = "http://127.0.0.3:2582"
	hostURL      = "http://127.0.0.4:2583"
)

// server plays the relay, the directory and the accounts' host.
type server struct {
	http http.Server

	mu          sync.Mutex
	accounts    map[string]*Account
	frames      [][]byte    // the first has the sequence number 1
	operations  []time.Time // a stranger's, in the export
	subscribers int
	sent        syncx.Broadcast
}

func startServer(network machine.Network) (*server, error) {
	s := &server{accounts: map[string]*Account{}}
	const xrpc = "GET /xrpc/com.atproto.sync."
	mux := http.NewServeMux()
	mux.HandleFunc(xrpc+"subscribeRepos", s.subscribe)
	mux.HandleFunc(xrpc+"getRepo", s.withAccount(writeExport))
	mux.HandleFunc(xrpc+"getRepoStatus", s.withAccount(writeStatus))
	mux.HandleFunc("GET /export", s.writeOperations)
	mux.HandleFunc("GET /{did}", s.withAccount(writeDocument))
	mux.HandleFunc("GET /{did}/log/audit", s.withAccount(writeLog))
	s.http.Handler = mux
	for _, url := range []string{relayURL, directoryURL, hostURL} {
		listener, err := network.Listen(url[len("http://"):])
		if err != nil {
			return nil, err
		}
		go func() { _ = s.http.Serve(listener) }() // It ends only with close.
	}
	return s, nil
}

func (s *server) close() { _ = s.http.Close() }

func (s *server) update(fn func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	fn()
}

func (s *server) account(did string) (a *Account) {
	s.update(func() { a = s.accounts[did] })
	return a
}

func (s *server) send(frame func(atp.Seq) []byte) {
	s.update(func() { s.frames = append(s.frames, frame(atp.Seq(len(s.frames)+1))) })
	s.sent.Fire()
}

func (s *server) subscribed() (err error) {
	s.update(func() {
		if s.subscribers == 0 {
			err = errors.New("the node has not subscribed to the stream")
		}
	})
	return err
}

func (s *server) subscribe(w http.ResponseWriter, r *http.Request) {
	conn, err := new(websocket.Upgrader).Upgrade(w, r, nil)
	if err != nil {
		return
	}
	defer conn.Close()
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		_, _, _ = conn.NextReader() // It answers pings until the node hangs up.
	}()
	next, noCursor := strconv.Atoi(r.FormValue("cursor"))
	s.update(func() {
		if s.subscribers++; noCursor != nil {
			next = len(s.frames)
		}
	})
	defer s.update(func() { s.subscribers-- })
	for {
		var frames [][]byte
		sent := s.sent.Wait()
		s.update(func() { frames, next = s.frames[next:], len(s.frames) })
		for _, frame := range frames {
			_ = conn.WriteMessage(websocket.BinaryMessage, frame) // The reader sees any failure too.
		}
		select {
		case <-sent:
		case <-closed:
			return
		}
	}
}

// writeOperations keeps the directory busy, since a purge waits for an entry from after the deletion.
func (s *server) writeOperations(w http.ResponseWriter, r *http.Request) {
	var dates []time.Time
	s.update(func() {
		if n := len(s.operations); n == 0 || time.Since(s.operations[n-1]) > time.Second/2 {
			s.operations = append(s.operations, time.Now())
		}
		dates = s.operations
	})
	after, _ := strconv.ParseUint(r.FormValue("after"), 10, 31)
	for i := int(after); i < len(dates); i++ {
		fmt.Fprintf(w, `{"seq":%d,"did":"did:plc:strangerstrangerstranger","createdAt":%q,"operation":{"type":"plc_tombstone"}}`+"\n",
			i+1, dates[i].UTC().Format(time.RFC3339Nano))
	}
}

// withAccount gives serve a copy of the account that a request names.
func (s *server) withAccount(serve func(http.ResponseWriter, *Account)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var found *Account
		s.update(func() {
			if a := s.accounts[r.PathValue("did")+r.FormValue("did")]; a != nil {
				found = new(*a)
			}
		})
		if found == nil {
			httpjson.WriteError(w, httpjson.Errorf(http.StatusNotFound, "RepoNotFound", "the test has no such account"))
			return
		}
		serve(w, found)
	}
}

func writeExport(w http.ResponseWriter, a *Account) {
	if a.status == "deactivated" {
		httpjson.WriteError(w, httpjson.Errorf(http.StatusBadRequest, "RepoDeactivated", "the account is deactivated"))
		return
	}
	_, _ = w.Write(a.repo.Export())
}

func writeStatus(w http.ResponseWriter, a *Account) {
	fmt.Fprintf(w, `{"did":%q,"rev":%q,"active":%t,"status":%q}`, a.DID, a.repo.Head().Rev, a.status == "", a.status)
}

func writeDocument(w http.ResponseWriter, a *Account) {
	fmt.Fprintf(w, `{"id":%q,"alsoKnownAs":[%q],
		"verificationMethod":[{"id":"#atproto","type":"Multikey","controller":%[1]q,"publicKeyMultibase":%[3]q}],
		"service":[{"id":"#atproto_pds","type":"AtprotoPersonalDataServer","serviceEndpoint":%q}]}`, a.DID, "at://"+a.handle, a.repo.Key().String(), hostURL)
}

// writeLog gives the account's present identity as its only operation, with the date that its events bear.
// That accounts for every #identity event, so none holds a purge back for fear of a move.
func writeLog(w http.ResponseWriter, a *Account) {
	fmt.Fprintf(w, `[{"did":%q,"createdAt":%q,"operation":{"type":"plc_operation","alsoKnownAs":[%q],
		"verificationMethods":{"atproto":"did:key:%s"},
		"services":{"atproto_pds":{"type":"AtprotoPersonalDataServer","endpoint":%q}}}}]`,
		a.DID, a.repo.Head().Rev.Time().UTC().Format(time.RFC3339Nano), "at://"+a.handle, a.repo.Key().String(), hostURL)
}
