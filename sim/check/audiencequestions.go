package check

import (
	"bytes"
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
}

// choose takes by turns a post that was liked before the start, and one that is being liked now.
func (t *topics) choose(network *sim.Network, seed uint64) {
	t.repos = network.Active()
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
		if has := words(someone().Imagine(repo.Post, now, &luck, buf).Text); len(has) > 0 {
			t.words = append(t.words, has[luck.Intn(len(has))])
		}
	}
}

// questioners ask one question of each kind, and note what the answer claims.
var questioners = map[string]func(*user, context.Context, Demand) error{
	"counts": (*user).askCounts, "records": (*user).askRecord, "searches": (*user).askSearch,
}

func (u *user) askCounts(ctx context.Context, d Demand) error {
	uris := make([]string, d.Posts)
	for i := range uris {
		uris[i] = u.topics.posts[u.luck.Zipf(len(u.topics.posts), postFlatness)]
	}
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
	account := u.topics.repos[u.luck.Zipf(len(u.topics.repos), repoFlatness)]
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

func (u *user) askSearch(ctx context.Context, _ Demand) error {
	found := page{word: u.topics.words[u.luck.Intn(len(u.topics.words))]}
	u.out = append(append(u.out[:0], "/larkfeed/search?q="...), url.QueryEscape(found.word)...)
	body, during, err := u.get(ctx)
	if err != nil {
		return err
	}
	var reply struct {
		Cursor string
		Posts  []struct{ URI string }
	}
	if err := json.Unmarshal(body, &reply); err != nil {
		return wrongAnswer{err}
	}
	found.during, found.last = during, reply.Cursor == ""
	for _, p := range reply.Posts {
		did, rkey, _ := strings.Cut(strings.TrimPrefix(p.URI, "at://"), "/"+posts+"/")
		author, known := u.Net.Lookup(did)
		tid, valid := sim.ParseRev(rkey)
		if !known || !valid {
			return wrongf("a search for %q gave %s, which never existed", found.word, p.URI)
		}
		found.posts = append(found.posts, postID{author.Index, repo.NewKey(repo.Post, tid)})
	}
	u.pages = append(u.pages, found)
	return nil
}

// textOf returns the first string of this name in some JSON, up to any quotation mark.
func textOf(body []byte, name string) []byte {
	_, rest, _ := bytes.Cut(body, []byte(`"`+name+`":"`))
	text, _, _ := bytes.Cut(rest, []byte(`"`))
	return text
}
