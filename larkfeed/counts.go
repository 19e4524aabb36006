package larkfeed

import (
	"context"
	"math"
	"net/http"
	"slices"
	"strconv"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/httpjson"
)

// maxSubjects bounds one request. Each is looked up in every shard.
const maxSubjects = 10_000

type subjects struct {
	Posts       []string `json:"posts"`
	Accounts    []string `json:"accounts"`
	Collections []string `json:"collections"`
}

// count is a number of records or accounts, or notKept, which is null in JSON.
type count int64

const notKept count = math.MinInt64

func countOf(kept atmirror.Collections, collection string, sum int64) count {
	if !kept.Has(collection) {
		return notKept
	}
	return count(sum)
}

func (c count) MarshalJSON() ([]byte, error) {
	if c == notKept {
		return []byte("null"), nil
	}
	return strconv.AppendInt(nil, int64(c), 10), nil
}

type reactions struct {
	Likes   count `json:"likes"`
	Reposts count `json:"reposts"`
}

type audience struct {
	Followers count `json:"followers"`
}

type counts struct {
	Posts       map[string]reactions `json:"posts"`
	Accounts    map[string]audience  `json:"accounts"`
	Collections map[string]count     `json:"collections"`
}

func (s service) counts(r *http.Request) (any, error) {
	q := r.URL.Query()
	asked := subjects{q["post"], q["account"], q["collection"]}
	if r.Method == http.MethodPost {
		if err := httpjson.Read(r, &asked); err != nil {
			return nil, err
		}
	}
	if n := len(asked.Posts) + len(asked.Accounts) + len(asked.Collections); n > maxSubjects {
		return nil, httpjson.BadRequest("ask for at most %d counts at once, not %d", maxSubjects, n)
	}
	return s.count(r.Context(), asked)
}

func (asked subjects) keys() (keys [][]byte) {
	for _, uri := range asked.Posts {
		keys = append(keys, postKey(nil, likeTag, uri), postKey(nil, repostTag, uri))
	}
	for _, did := range asked.Accounts {
		keys = append(keys, accountKey(nil, did))
	}
	for _, collection := range asked.Collections {
		keys = append(keys, collectionKey(nil, collection))
	}
	return keys
}

// count reads all the counters in one request to each node.
func (s service) count(ctx context.Context, asked subjects) (counts, error) {
	names, err := s.withDIDs(ctx, slices.Concat(asked.Posts, asked.Accounts))
	if err != nil {
		return counts{}, err
	}
	byDID := subjects{names[:len(asked.Posts)], names[len(asked.Posts):], asked.Collections}
	kept := s.engine.Collections(ctx) // First, so that the read notices any change which this has seen.
	sums, err := s.reader.Sum(ctx, byDID.keys())
	if err != nil {
		return counts{}, err
	}
	next := func(collection string) (n count) {
		n, sums = countOf(kept, collection, sums[0]), sums[1:]
		return n
	}
	c := counts{map[string]reactions{}, map[string]audience{}, map[string]count{}}
	for _, uri := range asked.Posts {
		c.Posts[uri] = reactions{next(likes), next(reposts)}
	}
	for _, did := range asked.Accounts {
		c.Accounts[did] = audience{next(follows)}
	}
	for _, collection := range asked.Collections {
		c.Collections[collection] = next(collection)
	}
	return c, nil
}
