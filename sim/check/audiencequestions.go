package check

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/repo"
)

const (
	// mostPosts and mostWords are how many the users ask about, in a network that has enough.
	mostPosts, mostWords = 1_000_000, 2_000
	// Of a million posts, the first gets 0.9% of the questions, and the last nine tenths together a fifth.
	postFlatness, repoFlatness = 10, 50
)

// topics is what users ask about.
type topics struct {
	posts []string // the most popular first
	words []string // as often as posts have them
	repos []sim.Repo
	// ends has, for each repo, how many records it and those before it began with.
	ends   []int
	common map[string]bool // has the words
}

// choose takes by turns a post that was liked before the start, and one that is being liked now.
func (t *topics) choose(network *sim.Network, seed uint64) {
	t.repos, t.common = network.Active(), map[string]bool{}
	luck, buf, now := repo.NewRand(seed, mostPosts), make([]byte, 0, 4<<10), time.Now()
	someone := func() sim.Repo { return t.repos[luck.Zipf(len(t.repos), repoFlatness)] }
	known := map[string]bool{}
	for turn := 0; turn < 100*network.NumRepos() && len(t.posts) < mostPosts; turn++ {
		key, like := someone().SomeRecord(&luck, buf)
		if turn%2 == 0 || key.Collection() != repo.Like {
			like = someone().Imagine(repo.Like, now, &luck, buf)
		}
		if uri := string(like.Subject); !known[uri] {
			t.posts, known[uri] = append(t.posts, uri), true
		}
	}
	for range mostWords {
		if has := wholeWords(someone().Imagine(repo.Post, now, &luck, buf).Text); len(has) > 0 {
			word := has[luck.Intn(len(has))]
			t.words, t.common[word] = append(t.words, word), true
		}
	}
	total := 0
	for i := range network.NumRepos() {
		_, size := network.Repo(i).Base()
		total += size
		t.ends = append(t.ends, total)
	}
}

// wholeWords are those that match only themselves, as the judge takes all to do.
func wholeWords(text []byte) []string { return slices.DeleteFunc(words(text), isJapanese) }

// oldRecord returns any of a collection's records at the start, or one of another collection if those are very rare.
func (u *user) oldRecord(c repo.Collection) (record repo.Record) {
	for range 100 {
		i, _ := slices.BinarySearch(u.topics.ends, 1+u.luck.Intn(u.topics.ends[len(u.topics.ends)-1]))
		var key repo.Key
		if key, record = u.Net.Repo(i).SomeRecord(&u.luck, u.record); key.Collection() == c {
			break
		}
	}
	return record
}

func (u *user) somePost(d Demand) string {
	if d.Cold {
		if uri := u.oldRecord(repo.Like).Subject; bytes.HasPrefix(uri, []byte("at://")) {
			return string(uri)
		}
	}
	return u.topics.posts[u.luck.Zipf(len(u.topics.posts), postFlatness)]
}

func (u *user) somePosts(d Demand) []string {
	uris := make([]string, d.Posts)
	for i := range uris {
		uris[i] = u.somePost(d)
	}
	return uris
}

func (u *user) someAccount() sim.Repo {
	return u.topics.repos[u.luck.Zipf(len(u.topics.repos), repoFlatness)]
}

// someWord is, if cold, the longest uncommon word of an old post. Longer words are rarer.
func (u *user) someWord(d Demand) (word string) {
	for tries := 0; d.Cold && word == "" && tries < 10; tries++ {
		for _, w := range wholeWords(u.oldRecord(repo.Post).Text) {
			if len(w) > len(word) && !u.topics.common[w] {
				word = w
			}
		}
	}
	return cmp.Or(word, u.topics.words[u.luck.Intn(len(u.topics.words))])
}

// questioners ask one question of each kind, and note what the answer claims.
var questioners = map[string]func(*user, context.Context, Demand) error{
	"counts": (*user).askCounts, "likers": (*user).askLikers, "records": (*user).askRecord, "searches": (*user).askSearch,
	"hits": (*user).askHits, "best": (*user).askBest, "active": (*user).askActive,
	"repos": (*user).askRepos, "handles": (*user).askHandles, "get_records": (*user).askRecords,
	"record_lists": (*user).askRecordLists, "scan_each": (*user).askScanEach,
}

func (u *user) askCounts(ctx context.Context, d Demand) error {
	uris := u.somePosts(d)
	u.out = append(u.out[:0], countsPath+"?"...)
	for _, uri := range uris {
		u.out = append(append(append(u.out, "post="...), uri...), '&')
	}
	body, during, err := u.get(ctx)
	if err != nil {
		return err
	}
	slices.Sort(uris) // as the answer is
	for _, uri := range slices.Compact(uris) {
		_, body, _ = bytes.Cut(body, []byte(uri))
		for _, c := range [...][2]string{{likes, `"likes":`}, {reposts, `"reposts":`}} {
			_, body, _ = bytes.Cut(body, []byte(c[1]))
			n, err := strconv.Atoi(string(body[:max(0, bytes.IndexAny(body, ",}"))]))
			if err != nil {
				return wrongf("no count of %s for %s: %w", c[0], uri, err)
			}
			u.sightings = append(u.sightings, sighting{factOf(c[0], uri), during, int64(n)})
		}
	}
	return nil
}

func (u *user) askRecord(ctx context.Context, _ Demand) error {
	account := u.someAccount()
	key := account.SomeKey(&u.luck)
	collection, rkey, _ := strings.Cut(key.String(), "/")
	u.out = u.out[:0]
	for _, part := range [...]string{"/xrpc/com.atproto.repo.getRecord?repo=", account.DID(), "&collection=", collection, "&rkey=", rkey} {
		u.out = append(u.out, part...)
	}
	body, during, err := u.get(ctx)
	switch record := recordFact(account.Index, key); {
	case refusal(err) == "RecordNotFound" || strings.HasPrefix(refusal(err), "Repo"):
		u.sightings = append(u.sightings, sighting{record, during, 0})
	case err != nil:
		return err
	default:
		u.sightings = append(u.sightings, sighting{record, during, 1}, sighting{record.with(textOf(body, "cid")), during, 1})
	}
	return nil
}

func (u *user) askSearch(ctx context.Context, d Demand) error {
	word := u.someWord(d)
	u.out = append(append(u.out[:0], "/larkfeed/search?q="...), url.QueryEscape(word)...)
	if d.Posts > 1 {
		u.out = strconv.AppendInt(append(u.out, "&limit="...), int64(d.Posts), 10)
	}
	_, err := u.askPage(ctx, word, repo.Post)
	return err
}

func (u *user) askLikers(ctx context.Context, d Demand) error {
	uri := u.somePost(d)
	u.out = append(append(u.out[:0], "/larkfeed/reactions?kind=like&post="...), uri...)
	likers, err := u.askPage(ctx, uri, repo.Like)
	if err == nil {
		u.sightings = append(u.sightings, sighting{factOf(likes, uri), u.pages[len(u.pages)-1].during, likers})
	}
	return err
}

// askPage notes a list of a collection's records, and returns the total of likes that came with it.
func (u *user) askPage(ctx context.Context, topic string, of repo.Collection) (likers int64, _ error) {
	body, during, err := u.get(ctx)
	if err != nil {
		return 0, err
	}
	var reply struct {
		Cursor           string
		Posts, Reactions []struct{ URI string }
		Totals           struct{ Like int64 }
	}
	if err := json.Unmarshal(body, &reply); err != nil {
		return 0, wrongAnswer{err}
	}
	found := page{word: topic, during: during, last: reply.Cursor == ""}
	for _, p := range append(reply.Posts, reply.Reactions...) {
		id, err := u.idOf(p.URI, of)
		if err != nil {
			return 0, err
		}
		found.posts = append(found.posts, id)
	}
	u.pages = append(u.pages, found)
	return reply.Totals.Like, nil
}

func (u *user) idOf(uri string, of repo.Collection) (postID, error) {
	did, rkey, _ := strings.Cut(strings.TrimPrefix(uri, "at://"), "/"+of.String()+"/")
	author, known := u.Net.Lookup(did)
	tid, valid := sim.ParseRev(rkey)
	if !known || !valid {
		return postID{}, wrongf("the answer to %s has %s, which never existed", u.out, uri)
	}
	return postID{author.Index, repo.NewKey(of, tid)}, nil
}

// textOf returns the first string of this name in some JSON, up to any quotation mark.
func textOf(body []byte, name string) []byte {
	_, rest, _ := bytes.Cut(body, []byte(`"`+name+`":"`))
	text, _, _ := bytes.Cut(rest, []byte(`"`))
	return text
}
