package check

// The questions whose answers depend on all the posts with a word, or on all the accounts.

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/repo"
)

// rankedPosts is the size of a ranking.
const rankedPosts = 25

// wordSearch is the posts that have one word and lack another, which may be empty.
type wordSearch struct{ word, without string }

func (s wordSearch) String() string { return strings.TrimSuffix(s.word+" -"+s.without, " -") }
func (s wordSearch) fact() fact     { return factOf("hits", s.String()) }

func dayFact(t time.Time) fact { return factOf("active", t.UTC().Format(time.DateOnly)) }

// hitCount is a search's number of hits. One that was cut short can only be too high.
type hitCount struct {
	wordSearch
	during   moment
	hits     int64
	cutShort bool
}

// ranking is the most liked of a word's posts, among those after a time.
type ranking struct {
	word   string
	during moment
	after  time.Time
	posts  []postID
	likes  []int64
}

// extent is how far an answer got.
type extent struct {
	CutShort bool
	Reached  time.Time
}

func (u *user) getJSON(ctx context.Context, path string, query url.Values, reply any) (moment, error) {
	u.out = append(append(append(u.out[:0], path...), '?'), query.Encode()...)
	body, during, err := u.get(ctx)
	if err == nil {
		if err := json.Unmarshal(body, reply); err != nil {
			return during, wrongAnswer{err}
		}
	}
	return during, err
}

func (u *user) askHits(ctx context.Context, d Demand) error {
	s := wordSearch{word: u.someWord(d)}
	if d.Without {
		s.without = u.someWord(Demand{})
	}
	var reply struct {
		extent
		Hits int64
	}
	during, err := u.getJSON(ctx, "/larkfeed/hits", url.Values{"q": {s.String()}}, &reply)
	if err == nil {
		u.hitCounts = append(u.hitCounts, hitCount{s, during, reply.Hits, reply.CutShort})
	}
	return err
}

func (u *user) askBest(ctx context.Context, d Demand) (err error) {
	var reply struct {
		extent
		Posts []struct {
			URI   string
			Likes int64
		}
	}
	r := ranking{word: u.someWord(d)}
	if r.during, err = u.getJSON(ctx, "/larkfeed/search", url.Values{"q": {r.word}, "sort": {"top"}, "limit": {fmt.Sprint(rankedPosts)}}, &reply); err != nil {
		return err
	} else if r.after = reply.Reached; reply.CutShort && r.after.IsZero() {
		r.after = time.Now().Add(time.Hour)
	}
	for _, p := range reply.Posts {
		id, err := u.idOf(p.URI, repo.Post)
		if err != nil {
			return err
		}
		r.posts, r.likes = append(r.posts, id), append(r.likes, p.Likes)
		u.sightings = append(u.sightings, sighting{factOf(likes, p.URI), r.during, p.Likes})
	}
	u.rankings = append(u.rankings, r)
	return nil
}

// askActive asks about the last 30 days, or if cold about any 30 of the last three years.
func (u *user) askActive(ctx context.Context, d Demand) error {
	const days = 30
	until := time.Now().UTC().AddDate(0, 0, 1)
	if d.Cold {
		until = until.AddDate(0, 0, -u.luck.Intn(3*365))
	}
	var reply struct{ Days []struct{ Accounts int64 } }
	during, err := u.getJSON(ctx, "/larkfeed/active", url.Values{"until": {until.Format(time.DateOnly)}}, &reply)
	if err == nil && len(reply.Days) != days {
		return wrongf("the chart has %d days", len(reply.Days))
	}
	for i, day := range reply.Days {
		u.sightings = append(u.sightings, sighting{dayFact(until.AddDate(0, 0, i-days)), during, day.Accounts})
	}
	u.askedActive = true
	return err
}

// expectTotals has the truth keep what a user's hitCounts and rankings are judged by.
func (t *truth) expectTotals(u *user) {
	t.active = t.active || u.askedActive
	for _, c := range u.hitCounts {
		if t.first = min(t.first, c.during.from); t.facts[c.fact()] == nil {
			t.facts[c.fact()], t.searches[c.word] = new(course), append(t.searches[c.word], c.wordSearch)
		}
	}
	for _, r := range u.rankings {
		t.first, t.byWord[r.word], t.liked[r.word] = min(t.first, r.during.from), &postings{posts: map[postID]*course{}}, nil
	}
}

// expectLikes has it count the likes of each of an account's posts that was ranked among others.
func (t *truth) expectLikes(account sim.Repo) {
	buf := make([]byte, 0, 4<<10)
	var facts []fact
	for e := range account.Edits {
		if e.Key.Collection() == repo.Post && slices.ContainsFunc(words(e.Record(buf).Text), func(word string) bool { _, ranked := t.liked[word]; return ranked }) {
			facts = append(facts, likesFact(account, e.Key))
		}
	}
	t.locks[0].Lock()
	defer t.locks[0].Unlock()
	for _, f := range facts {
		t.facts[f] = new(course)
	}
}

func likesFact(author sim.Repo, key repo.Key) fact {
	return factOf(likes, "at://"+author.DID()+"/"+key.String())
}

// likedPost is one that has had a like at some time.
type likedPost struct {
	postID
	likes *course
}

// findLiked follows all learning.
func (t *truth) findLiked(network *sim.Network) {
	for word := range t.liked {
		for id := range t.byWord[word].posts {
			if c := t.facts[likesFact(network.Repo(id.author), id.key)]; c.start > 0 || len(c.shifts) > 0 {
				t.liked[word] = append(t.liked[word], likedPost{id, c})
			}
		}
	}
}

func (t *truth) noteSearches(word string, has []string, c shift) {
	for _, s := range t.searches[word] {
		if !slices.Contains(has, s.without) {
			t.note(s.fact(), c)
		}
	}
}

// noteDay counts an account on a day as long as it has a record of it. records has its numbers so far.
func (t *truth) noteDay(records map[int64]int64, key repo.Key, c shift) {
	if made, dated := timeOf(key); dated && t.active {
		day := made.Unix() / (24 * 60 * 60)
		if records[day] == 0 || records[day]+c.delta == 0 {
			t.note(dayFact(made), c)
		}
		records[day] += c.delta
	}
}

func timeOf(key repo.Key) (time.Time, bool) {
	_, rkey, _ := strings.Cut(key.String(), "/")
	tid, valid := sim.ParseRev(rkey)
	return time.UnixMicro(tid.Micros()), valid
}

func (u *user) judgeTotals(t *truth) error {
	for _, c := range u.hitCounts {
		if low, high, ok := t.facts[c.fact()].allows(c.hits, c.during); !ok && (!c.cutShort || c.hits > high) {
			return fmt.Errorf("the hits for %q, read from %s at %s, are %d, and must be from %d to %d", c.wordSearch, u.node, c.during, c.hits, low, high)
		}
	}
	for _, r := range u.rankings {
		if err := r.judge(t.byWord[r.word].posts, t.liked[r.word]); err != nil {
			return fmt.Errorf("the most liked posts for %q from %s at %s: %w", r.word, u.node, r.during, err)
		}
	}
	return nil
}

// judge leaves the numbers of likes to their sightings.
func (r *ranking) judge(matches map[postID]*course, liked []likedPost) error {
	may := func(id postID, value int64) (ok bool) {
		if c := matches[id]; c != nil {
			_, _, ok = c.allows(value, r.during)
		}
		return ok
	}
	owed := func(id postID) bool {
		made, _ := timeOf(id.key)
		return made.After(r.after) && !slices.Contains(r.posts, id) && !may(id, 0)
	}
	for i, id := range r.posts {
		if !may(id, 1) {
			return fmt.Errorf("%s of repo %d is deleted or no match", id.key, id.author)
		} else if i > 0 && r.likes[i] > r.likes[i-1] || slices.Contains(r.posts[:i], id) {
			return fmt.Errorf("%s of repo %d is repeated or out of order", id.key, id.author)
		}
	}
	if len(r.posts) < rankedPosts {
		for id := range matches {
			if owed(id) {
				return fmt.Errorf("%s of repo %d is missing", id.key, id.author)
			}
		}
		return nil
	}
	for _, p := range liked {
		if low, _, _ := p.likes.allows(0, r.during); low > r.likes[len(r.likes)-1] && owed(p.postID) {
			return fmt.Errorf("%s of repo %d is missing, with %d likes or more", p.key, p.author, low)
		}
	}
	return nil
}
