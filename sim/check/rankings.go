package check

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/sim"
)

const (
	// Larkfeed shows so many leaders, out of the first followedTried accounts and trendsTried posts of its rankings.
	leadersShown, followedTried, trendsTried = 10, 50, 1000
	// rankingsTrail is how far a ranking of a small network may.
	rankingsTrail = 30 * time.Second
	// trendFor is how long a like counts for trends.
	trendFor = time.Hour
)

// scores is the truth about one ranking. An account that has repeated a like, and taken back the recent one, may count or not.
type scores struct {
	least, most map[string]int64
	shown       map[string]bool // the subjects that the mirror serves
}

func newScores() scores { return scores{map[string]int64{}, map[string]int64{}, map[string]bool{}} }

// leader is an account with its followers, or a post with its trend.
type leader struct {
	DID, URI         string
	Followers, Trend int64
}

// Rankings compares Larkfeed's most followed accounts and trending posts, on every node, with the true records.
// It needs every subject in memory, and so passes over large networks.
func (f *Final) Rankings(ctx context.Context, fig Figures) error {
	if ranks, err := f.countsAccounts(ctx); err != nil || !ranks || f.subjectsOneIn() > 10 {
		return err
	}
	followers, trends := f.trueScores(time.Now())
	return f.onceSettled(ctx, rankingsTrail, func() error {
		// A node begins to rank when it is first asked, so all are asked before any is judged.
		replies := make([]struct{ Accounts, Top []leader }, len(f.URLs))
		for _, path := range []string{"/larkfeed/followed", "/larkfeed/top"} {
			if err := each(ctx, len(replies), func(i int) error { return f.call(ctx, f.node(i)+path, nil, &replies[i]) }); err != nil {
				return err
			}
		}
		for i, reply := range replies {
			node := f.node(i)
			if err := followers.judge(reply.Accounts, followedTried); err != nil {
				return fmt.Errorf("the most followed accounts from %s: %w", node, err)
			} else if err := trends.judge(reply.Top, trendsTried); err != nil {
				return fmt.Errorf("the trending posts from %s: %w", node, err)
			}
			fig["followed_checked"], fig["trends_checked"] = float64(len(reply.Accounts)), float64(len(reply.Top))
		}
		return nil
	})
}

func (f *Final) trueScores(now time.Time) (followers, trends scores) {
	followers, trends = newScores(), newScores()
	for i := range f.Net.NumRepos() {
		repo := f.Net.Repo(i)
		base, _ := repo.Base()
		isRecent := map[counter]bool{}
		followers.shown[repo.DID()] = f.served(i) != 0
		for r := range recordsAt(repo, f.served(i)) {
			if c := (counter{r.Collection, string(r.Subject)}); r.Collection == posts {
				trends.shown["at://"+repo.DID()+"/"+string(r.Path)] = true
			} else if c.subject != "" {
				tid, _ := sim.ParseRev(strings.TrimPrefix(string(r.Path), r.Collection+"/"))
				age := now.Sub(time.UnixMicro(tid.Micros()))
				isRecent[c] = isRecent[c] || age >= 0 && age < trendFor-settleTime-rankingsTrail
			}
		}
		for c, recent := range isRecent {
			if c.collection == follows {
				followers.least[c.subject]++
				followers.most[c.subject]++
			} else if recent {
				trends.least[c.subject]++
				trends.most[c.subject]++
			} else if f.served(i) != base {
				trends.most[c.subject]++
			}
		}
	}
	return followers, trends
}

// judge takes the leaders that are shown out of so many that were tried.
func (s scores) judge(leaders []leader, tried int) error {
	listed, beaten := map[string]bool{}, int64(0)
	for i, l := range leaders {
		subject, score := l.DID+l.URI, l.Followers+l.Trend
		switch {
		case !s.shown[subject] || listed[subject]:
			return fmt.Errorf("%s is not served, or is listed twice", subject)
		case score < max(s.least[subject], 1) || score > s.most[subject]:
			return fmt.Errorf("%s has %d, want %d to %d", subject, score, s.least[subject], s.most[subject])
		case i > 0 && score > beaten:
			return fmt.Errorf("%s is out of order", subject)
		}
		listed[subject], beaten = true, score
	}
	if len(leaders) < leadersShown {
		beaten = 0
	}
	if all := slices.Sorted(maps.Values(s.most)); len(all) > tried {
		beaten = max(beaten, all[len(all)-tried-1])
	}
	for subject, score := range s.least {
		if score > beaten && s.shown[subject] && !listed[subject] {
			return fmt.Errorf("%s has %d, and is missing", subject, score)
		}
	}
	return nil
}
