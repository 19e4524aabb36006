package check

// The batch reads, which scenarios/batchreads serves. They are for a network with no faults of accounts.

import (
	"context"
	"math"
	"net/url"
	"strconv"

	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/repo"
	"github.com/larkfeed/atmirror/sim/wire"
)

// listLength is the limit of each list in a batch.
const listLength = 5

type batchItem[T any] struct {
	Value T
	Error string
}

type batchRepo struct {
	DID, Rev, Handle string
	Records          int64
	Loaded, Active   bool
}

type batchHandle struct{ Name, Check string }

type batchRecord struct {
	Path, CID string
	Bytes     []byte
}

type batchList[T any] struct {
	Entries []T
	More    bool
}

func revFact(account sim.Repo) fact   { return factOf("rev", account.DID()) }
func sizeFact(account sim.Repo) fact  { return factOf("records", account.DID()) }
func postsOf(account sim.Repo) string { return account.DID() + "/" + repo.Post.String() }

// askBatch asks about the items, and has note take in the result of each.
func askBatch[T any](ctx context.Context, u *user, d Demand, items []string, note func(i int, value T, during moment) error) error {
	var reply []batchItem[T]
	during, err := u.getJSON(ctx, "/batches/"+d.Kind, url.Values{"item": items, "limit": {strconv.Itoa(listLength)}}, &reply)
	if err != nil {
		return err
	} else if len(reply) != len(items) {
		return wrongf("%d results for %d items", len(reply), len(items))
	}
	for i, result := range reply {
		if result.Error != "" {
			return wrongf("%s: %s", items[i], result.Error)
		} else if err := note(i, result.Value, during); err != nil {
			return wrongf("%s: %w", items[i], err)
		}
	}
	return nil
}

// someAccounts returns a batch of them, and an item for each.
func (u *user) someAccounts(d Demand, item func(sim.Repo) string) (accounts []sim.Repo, items []string) {
	for range d.Posts {
		account := u.someAccount()
		accounts, items = append(accounts, account), append(items, item(account))
	}
	return accounts, items
}

func (u *user) askRepos(ctx context.Context, d Demand) error {
	accounts, dids := u.someAccounts(d, sim.Repo.DID)
	return askBatch(ctx, u, d, dids, func(i int, got batchRepo, during moment) error {
		rev, _ := sim.ParseRev(got.Rev)
		if got.DID != dids[i] || !got.Loaded || !got.Active || got.Handle != accounts[i].Handle() || !isRevision(accounts[i], rev) {
			return wrongf("it was never %+v", got)
		}
		u.sightings = append(u.sightings, sighting{revFact(accounts[i]), during, int64(rev)}, sighting{sizeFact(accounts[i]), during, got.Records})
		return nil
	})
}

// askHandles expects each to be invalid: it ends in .test, which a node with no --dns does not look up.
func (u *user) askHandles(ctx context.Context, d Demand) error {
	accounts, dids := u.someAccounts(d, sim.Repo.DID)
	return askBatch(ctx, u, d, dids, func(i int, got batchHandle, _ moment) error {
		if want := (batchHandle{accounts[i].Handle(), "invalid"}); got != want {
			return wrongf("its handle is %v, not %v", want, got)
		}
		return nil
	})
}

func (u *user) askRecords(ctx context.Context, d Demand) error {
	var keys []repo.Key
	accounts, paths := u.someAccounts(d, func(account sim.Repo) string {
		keys = append(keys, account.SomeKey(&u.luck))
		return account.DID() + "/" + keys[len(keys)-1].String()
	})
	return askBatch(ctx, u, d, paths, func(i int, got batchRecord, during moment) error {
		id := postID{accounts[i].Index, keys[i]}
		if got.CID != "" {
			return u.noteRecord(id, got, during)
		}
		u.sightings = append(u.sightings, sighting{recordFact(id.author, id.key), during, 0})
		return nil
	})
}

func (u *user) noteRecord(id postID, got batchRecord, during moment) error {
	if got.Path != id.key.String() || got.CID != cidText(wire.Sum(got.Bytes)) {
		return wrongf("%s has another record's path or bytes", id.key)
	}
	record := recordFact(id.author, id.key)
	u.sightings = append(u.sightings, sighting{record, during, 1}, sighting{record.with([]byte(got.CID)), during, 1})
	return nil
}

// askRecordLists asks for accounts' newest posts.
func (u *user) askRecordLists(ctx context.Context, d Demand) error {
	accounts, lists := u.someAccounts(d, postsOf)
	return askBatch(ctx, u, d, lists, func(i int, got batchList[batchRecord], during moment) error {
		return noteList(u, lists[i], got, during, func(r batchRecord) (postID, error) {
			id, err := u.idOf(accounts[i].DID()+"/"+r.Path, repo.Post)
			if err != nil {
				return id, err
			}
			return id, u.noteRecord(id, r, during)
		})
	})
}

// askScanEach asks for posts' newest likes.
func (u *user) askScanEach(ctx context.Context, d Demand) error {
	uris := u.somePosts(d)
	return askBatch(ctx, u, d, uris, func(i int, got batchList[string], during moment) error {
		return noteList(u, uris[i], got, during, func(uri string) (postID, error) { return u.idOf(uri, repo.Like) })
	})
}

func noteList[T any](u *user, topic string, got batchList[T], during moment, idOf func(T) (postID, error)) error {
	if n := len(got.Entries); n > listLength || got.More && n < listLength {
		return wrongf("a page of %d, not %d", n, listLength)
	}
	found := page{word: topic, during: during, last: !got.More}
	for _, entry := range got.Entries {
		id, err := idOf(entry)
		if err != nil {
			return err
		}
		found.posts = append(found.posts, id)
	}
	u.pages = append(u.pages, found)
	return nil
}

// learnRevisions takes a revision as a number, to which each commit adds its distance from the last.
func (t *truth) learnRevisions(account sim.Repo, h held) {
	f := revFact(account)
	last, _ := account.Base()
	note := func(due int64, rev, since sim.Rev) bool {
		c := shift{due, math.MaxInt64, int64(rev) - int64(since)}
		if arrival, ok := h.arrivalOf(rev); ok {
			c.seen = arrival.unixNano
		}
		return t.note(f, c)
	}
	if note(0, last, 0) {
		for _, e := range account.Timeline() {
			note(e.At.UnixNano(), e.Rev, last)
			last = e.Rev
		}
	}
}
