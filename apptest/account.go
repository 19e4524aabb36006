package apptest

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/nodeapi"
	"github.com/larkfeed/atmirror/internal/verify"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

// Account is one repo on the test's network.
type Account struct {
	DID string

	m    *Mirror
	repo *verifytest.Repo

	// Written under the server's lock.
	status, handle string
}

// Write is a change to one record.
type Write struct {
	// Path is "collection/key".
	Path string
	// Record is nil for a delete. A string is read as JSON, and an [atmirror.Record] is stored as it is, however
	// odd. Any other value is first turned into JSON. {"$link": CID} makes a link, and {"$bytes": BASE64} bytes.
	Record any
}

// DID returns the DID that a name stands for, which is the same in every test. A DID stands for itself.
func DID(name string) string {
	if strings.HasPrefix(name, "did:") {
		return name
	}
	return "did:plc:" + atp.SumCID(atp.CodecRaw, []byte(name)).String()[10:34]
}

// Account returns the account with a name or a did:plc. At first use it is made, with no records.
func (m *Mirror) Account(name string) *Account {
	m.t.Helper()
	if a := m.server.account(DID(name)); a != nil {
		return a
	}
	return m.Load(name)
}

// Load makes an account that already has records. The app gets them in one [atmirror.Snapshot], as in a backfill.
func (m *Mirror) Load(name string, records ...Write) *Account {
	m.t.Helper()
	a := &Account{DID: DID(name), m: m, repo: verifytest.NewRepo(DID(name)), handle: "handle.invalid"}
	if !strings.HasPrefix(a.DID, "did:plc:") {
		m.t.Fatalf("apptest: %s is not a did:plc", a.DID)
	} else if m.server.account(a.DID) != nil {
		m.t.Fatalf("apptest: the account %s exists already", name)
	}
	a.sign(records)
	m.server.update(func() { m.server.accounts[a.DID] = a })
	m.check(m.Track(m.t.Context(), []string{a.DID}))
	a.awaitMirror()
	return a
}

// Create adds a record under a new key, which is a later TID than any before it, and returns its at:// URI.
func (a *Account) Create(collection string, record any) (uri string) {
	a.m.t.Helper()
	return a.Put(collection+"/"+a.m.NewKey(), record)
}

// NewKey returns a record key for a [Write]: a TID that is later than any before it.
func (m *Mirror) NewKey() string {
	m.keys++
	return atp.RevAt(time.Date(2025, 1, 1, 0, 0, m.keys, 0, time.UTC), 0).String()
}

// Put creates or updates the record at a path or an at:// URI, and returns its URI. See [Write] for the record's form.
func (a *Account) Put(path string, record any) (uri string) {
	a.m.t.Helper()
	a.Commit(Write{path, record})
	return "at://" + a.DID + "/" + a.pathOf(path)
}

// Delete removes the record at a path or an at:// URI.
func (a *Account) Delete(path string) {
	a.m.t.Helper()
	a.Commit(Write{Path: path})
}

// Commit makes writes at once. The app gets them in one [atmirror.Commit].
// The protocol allows 200 writes in a commit, and limits its size. For more, use [Account.Repair].
func (a *Account) Commit(writes ...Write) {
	a.m.t.Helper()
	a.mustBeActive()
	commit := a.sign(writes)
	event, err := verify.ParseEvent(commit.Frame(1))
	if err == nil {
		_, _, err = event.Prove()
	}
	if err != nil {
		a.m.t.Fatalf("apptest: the stream cannot carry this commit, so split it, or use Repair: %v", err)
	}
	a.m.server.send(commit.Frame)
	a.awaitMirror()
}

// Repair makes writes that the stream misses. The node fetches the repo, and the app gets the difference in one [atmirror.Snapshot].
func (a *Account) Repair(writes ...Write) {
	a.m.t.Helper()
	a.mustBeActive()
	a.sign(writes)
	// A gap in the stream would do too, but the node waits longer after each.
	req, err := nodeapi.NewRequest(a.m.t.Context(), http.MethodPost, a.m.URL, "/v1/repos/"+a.DID+"/resync", a.m.password, nil)
	a.m.check(err)
	if code := a.m.do(req, nil); code != http.StatusOK {
		a.m.t.Fatalf("apptest: the node refused to fetch %s with status %d", a.DID, code)
	}
	a.awaitMirror()
}

// SetStatus hides the account with a status such as "takendown" or "deactivated", shows it
// again with "active", or has it purged with "deleted". Its host keeps the records in every case.
// A purge takes a few seconds, in which the node rules out that the account has only moved.
func (a *Account) SetStatus(status string) {
	a.m.t.Helper()
	if status == "active" {
		status = ""
	}
	a.m.server.update(func() { a.status = status })
	a.m.server.send(func(seq atp.Seq) []byte { return a.repo.AccountFrame(seq, status) })
	a.awaitMirror()
}

// SetHandle changes the handle that the account claims, which is "handle.invalid" at first.
func (a *Account) SetHandle(handle string) {
	a.m.t.Helper()
	a.m.server.update(func() { a.handle = handle })
	a.m.server.send(func(seq atp.Seq) []byte { return a.repo.IdentityFrame(seq, handle) })
	a.awaitMirror()
}

func (a *Account) mustBeActive() {
	a.m.t.Helper()
	if a.status != "" {
		a.m.t.Fatalf("apptest: %s cannot write, since it is %s", a.DID, a.status)
	}
}

func (a *Account) pathOf(pathOrURI string) string {
	return strings.TrimPrefix(pathOrURI, "at://"+a.DID+"/")
}

// sign makes the next commit at the account's host.
func (a *Account) sign(writes []Write) *verifytest.Commit {
	a.m.t.Helper()
	held := map[string]bool{}
	for _, e := range a.repo.Entries() {
		held[e.Path] = true
	}
	var encoded []verifytest.Write
	written := map[string]bool{}
	for _, w := range writes {
		path := a.pathOf(w.Path)
		record, err := encode(w.Record)
		switch {
		case !atp.ValidPath(path):
			err = errors.New(`a path is like "app.bsky.feed.post/3jzfcijpj2z2a"`)
		case written[path]:
			err = errors.New("one commit writes it twice")
		case w.Record == nil && !held[path]:
			err = errors.New("there is no such record to delete")
		}
		if err != nil {
			a.m.t.Fatalf("apptest: %s: %v", path, err)
		}
		encoded, written[path] = append(encoded, verifytest.Write{Path: path, Record: record}), true
	}
	return a.repo.Commit(encoded...)
}

// awaitMirror returns once the node shows the account as its host does.
func (a *Account) awaitMirror() {
	t := a.m.t
	t.Helper()
	a.m.await(func() error {
		t.Helper()
		info, err := a.m.Reader("").Repo(t.Context(), a.DID)
		switch {
		case err != nil:
			return err
		case info.State == "parked":
			t.Fatalf("apptest: %s is parked: %s", a.DID, info.Why)
		case !a.isShownBy(info):
			return fmt.Errorf("the node has not caught up with %s: %+v", a.DID, info)
		}
		return nil
	})
	a.m.checkVersions()
}

func (a *Account) isShownBy(info atmirror.RepoInfo) bool {
	if due := info.Next != "" && !info.NextAt.After(time.Now()); due || info.Status != a.status {
		return false
	} else if a.status != "" {
		return a.status != "deleted" || !info.Loaded
	}
	return info.Loaded && info.Rev == atmirror.Rev(a.repo.Head().Rev) && strings.EqualFold(info.Handle, a.handle)
}
