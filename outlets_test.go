package atmirror_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/apptest"
	"github.com/larkfeed/atmirror/internal/erasure"
	"github.com/larkfeed/atmirror/internal/export"
	"github.com/larkfeed/atmirror/internal/testenv"
)

const (
	diary = "app.test.diary"
	// secret is in each of the person's records, and lastWord in the last record of the one shard's log.
	secret, lastWord = "SECRET", "LASTWORD"
	secretHandle     = "person.example.com"
)

// copier keeps each record in every kind of row that has an owner.
type copier struct{}

func (copier) Apply(_ context.Context, c *atmirror.Change, b *atmirror.Batch) error {
	for op := range c.Ops {
		if op.Action != atmirror.Delete {
			b.Put([]byte(op.RKey()), op.Record)
			b.Index([]byte(op.RKey()), op.Record)
			b.Append(op.Record)
		}
	}
	return nil
}

// outlets reads all that a mirror will say of one person.
type outlets struct {
	*apptest.Mirror
	t     *testing.T
	did   string
	names int
	// silent is set if nothing at all may come, so that a stream has no last word.
	silent bool
}

func (o *outlets) call(method, path, body string) (int, string) {
	req, err := http.NewRequestWithContext(o.t.Context(), method, o.URL+path, strings.NewReader(body))
	require.NoError(o.t, err)
	req.Header.Set("Content-Type", "application/json")
	resp, err := o.Client.Do(req)
	require.NoError(o.t, err)
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	require.NoError(o.t, err)
	return resp.StatusCode, string(text)
}

func (o *outlets) text(method, path, body string) string {
	_, text := o.call(method, path, body)
	return text
}

func (o *outlets) order(method, path string) {
	status, text := o.call(method, path, `{"dids":["`+o.did+`"]}`)
	require.Equal(o.t, http.StatusOK, status, text)
}

// stream reads a WebSocket as far as the last word, and acknowledges nothing.
func (o *outlets) stream(path string) (all string) {
	dialer := websocket.Dialer{NetDialContext: o.Client.Transport.(*http.Transport).DialContext}
	conn, resp, err := dialer.Dial("ws"+strings.TrimPrefix(o.URL, "http")+path, nil)
	require.NoError(o.t, err, path)
	defer resp.Body.Close()
	defer conn.Close()
	patience := testenv.Patience
	if o.silent {
		patience = time.Second
	}
	require.NoError(o.t, conn.SetReadDeadline(time.Now().Add(patience)))
	for !strings.Contains(all, lastWord) {
		_, message, err := conn.ReadMessage()
		if all += string(message); err != nil {
			require.True(o.t, o.silent, "%s: %v after %s", path, err, all)
			break
		}
	}
	return all
}

func (o *outlets) newName() string {
	o.names++
	return fmt.Sprint("consumer", o.names)
}

// records returns the answer of each outlet of records, from its oldest position.
func (o *outlets) records() map[string]string {
	ctx, reader, key := o.t.Context(), o.Reader("copier"), []atmirror.Key{{DID: o.did, Key: []byte("a")}}
	show := func(answer any, _ error) string { return fmt.Sprintf("%s", answer) }
	xrpc := func(method string) string { return o.text(http.MethodGet, "/xrpc/com.atproto."+method, "") }
	where := "?repo=" + o.did + "&collection=" + diary
	o.call(http.MethodDelete, "/v1/consumers/tap", "")
	return map[string]string{
		"getRepo":       xrpc("sync.getRepo?did=" + o.did),
		"getRecord":     xrpc("repo.getRecord" + where + "&rkey=a"),
		"listRecords":   xrpc("repo.listRecords" + where),
		"Jetstream":     o.stream("/subscribe?cursor=1"),
		"feed":          o.stream("/v1/feed/" + o.newName()),
		"feed, replace": o.stream("/v1/feed/" + o.newName() + "?replace=true"),
		"Tap":           o.stream("/channel"),
		"export":        o.text(http.MethodPost, export.Path+o.newName(), fmt.Sprintf(`{"version":%d,"detail":"full"}`, export.Version)),
		"Records":       show(reader.Records(ctx, []atmirror.RecordRef{{DID: o.did, Path: diary + "/a"}})),
		"ListRecords":   show(reader.ListRecords(ctx, o.did, diary, "", 10, false)),
		"Get":           show(reader.Get(ctx, key)),
		"Lookup":        show(reader.Lookup(ctx, key)),
		"Scan":          show(reader.Scan(ctx, atmirror.Range{})),
		"Recent":        show(reader.Recent(ctx, 1<<20)),
		"Log":           show(reader.Log(ctx, 0, 0, 1<<20, 0)),
	}
}

// identities is records for the person's handle, key and host.
func (o *outlets) identities() map[string]string {
	return map[string]string{
		"repo":      o.text(http.MethodGet, "/v1/repos/"+o.did, ""),
		"resolve":   o.text(http.MethodGet, "/resolve/"+o.did, ""),
		"Jetstream": o.stream("/subscribe?cursor=1"),
	}
}

func (o *outlets) require(answers map[string]string, word string, found bool) {
	o.t.Helper()
	for outlet, answer := range answers {
		if strings.Contains(answer, word) != found {
			o.t.Errorf("%s: %q should be there: %t. It gave %.500q", outlet, word, found, answer)
		}
	}
}

func startOutlets(t *testing.T) (*outlets, *apptest.Account) {
	t.Parallel()
	m := apptest.Start(t, atmirror.Config{Shards: 1, Apps: []atmirror.AppConfig{{Name: "copier", Version: 1, App: copier{}}}})
	record := map[string]any{"text": secret}
	person := m.Load("person", apptest.Write{Path: diary + "/loaded", Record: record})
	person.Put(diary+"/a", record)
	person.Repair(apptest.Write{Path: diary + "/repaired", Record: record})
	person.SetHandle(secretHandle)
	m.Account("bystander").Put(diary+"/z", map[string]any{"text": lastWord})
	return &outlets{Mirror: m, t: t, did: person.DID}, person
}

func TestNoOutletGivesAPersonsRecordsAfterAnOrder(t *testing.T) {
	for _, order := range []string{"hide", "untrack", "erase", "hide the host", "takendown", "deactivated", "deleted"} {
		t.Run(order, func(t *testing.T) {
			o, person := startOutlets(t)
			o.require(o.records(), secret, true)
			o.require(o.identities(), secretHandle, true)
			switch order {
			case "hide", "untrack", "erase":
				o.order(http.MethodPost, "/v1/repos/"+order)
			case "hide the host":
				var repo atmirror.RepoInfo
				o.Get("/v1/repos/"+o.did, &repo)
				o.order(http.MethodPost, "/v1/hosts/hide?host="+url.QueryEscape(repo.Host))
				o.silent = true
			default:
				person.SetStatus(order)
			}
			if o.require(o.records(), secret, false); order == "erase" {
				o.require(o.identities(), secretHandle, false)
			}
		})
	}
}

// A consumer that is older than the order is owed its changes, until an erasure is done.
func TestNoBacklogHasAPersonsRecordsOnceTheErasureIsDone(t *testing.T) {
	if testing.Short() {
		t.Skip("consumers get half a minute to read a purge")
	}
	o, person := startOutlets(t)
	backlogs := func() map[string]string {
		return map[string]string{"feed": o.stream("/v1/feed/old?replace=true"), "Tap": o.stream("/channel")}
	}
	o.require(backlogs(), secret, true)
	person.Put(diary+"/unread", map[string]any{"text": secret})
	o.order(http.MethodPost, "/v1/repos/erase")
	var report erasure.Report
	for deadline := time.Now().Add(30*time.Second + testenv.Patience); !report.Done; time.Sleep(100 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "%+v", report)
		o.Get("/v1/repos/"+o.did+"/erasure", &report)
	}
	o.require(backlogs(), secret, false)
	o.require(o.records(), secret, false)
}
