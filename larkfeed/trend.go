package larkfeed

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/larkfeed/atmirror"
)

// A post's trend is an expiring counter: the accounts that have liked it within trendFor and still do, plus those that have
// reposted it. A record's key says when it was made, so a repair, a return or a rebuild gives the trend that the stream would have.
const (
	trendFor = time.Hour
	// maxTrendVotes is how many of one change's likes and reposts count for trends. It bounds the change's memory.
	maxTrendVotes = 10_000
)

// trendVote is a recent like or repost.
type trendVote struct {
	post   []byte
	lapses int64 // in minutes since 1970
}

// standing is the value of a repo's private key for a counter of likes or reposts.
type standing struct {
	records int64
	lapses  int64 // when its part in the post's trend does, or 0
}

func standingOf(value []byte) (s standing) {
	records, n := binary.Varint(value)
	lapses, _ := binary.Varint(value[n:])
	return standing{records, lapses}
}

func (s standing) append(dst []byte) []byte {
	return binary.AppendVarint(binary.AppendVarint(dst, s.records), s.lapses)
}

func trendKey(uri string) []byte { return postItem(nil, likeTag, uri) }

func atMinute(minute int64) time.Time { return time.Unix(60*minute, 0) }

// noteRecent is told of each new like or repost. A node that has just started may have a wrong date,
// so a key is too old or too new only if the revision, which cannot be far in the future, says so too.
func (w *writer) noteRecent(counter postCounter, uri []byte, tid uint64) {
	made := atmirror.Rev(tid).Time()
	byDate, byRev := w.change.Time.Sub(made), w.change.Rev.Time().Sub(made)
	if min(byDate, byRev) >= trendFor || max(byDate, byRev) < -clockSlack || len(w.recent) == maxTrendVotes {
		return
	}
	if w.recent == nil {
		w.recent = map[postCounter]trendVote{}
	}
	if post := trendKey(string(uri)); len(post) > 0 {
		w.recent[counter] = trendVote{post, made.Add(trendFor).Unix()/60 + 1}
	}
}

// trend brings the repo's part in a post's trend up to date with its standing.
func (w *writer) trend(counter postCounter, s *standing) {
	if v, isRecent := w.recent[counter]; isRecent && v.lapses > s.lapses {
		w.batch.AddUntil(v.post, -1, atMinute(s.lapses))
		w.batch.AddUntil(v.post, +1, atMinute(v.lapses))
		s.lapses = v.lapses
	} else if s.records == 0 && w.change.Time.Sub(atMinute(s.lapses)) < trendFor {
		if w.left == nil {
			w.left = map[postCounter]int64{}
		}
		w.left[counter] = s.lapses
	}
}

// leaveTrends finds the posts of the counters in w.left, whose keys are only hashes, among the old records.
func (w *writer) leaveTrends() {
	if len(w.left) == 0 {
		return
	}
	tags := map[string]byte{likes: likeTag, reposts: repostTag}
	for op := range w.change.Ops {
		if uri, ok := op.Old.Text("subject", "uri"); ok && tags[op.Collection()] != 0 {
			counter := postCounter(postKey(w.key[:0], tags[op.Collection()], uri))
			if lapses, hasLeft := w.left[counter]; hasLeft {
				w.batch.AddUntil(trendKey(uri), -1, atMinute(lapses))
				delete(w.left, counter)
			}
		}
	}
}

// ranked is Reader.Top, but has no error and no time while the ranking is being made.
func (s service) ranked(ctx context.Context, ranking atmirror.Ranking) (atmirror.Top, error) {
	top, err := s.reader.Top(ctx, ranking)
	if errors.Is(err, atmirror.ErrNotRanked) {
		err = nil
	}
	return top, err
}
