package larkfeed

import (
	"context"
	"net/http"

	"github.com/larkfeed/atmirror/httpjson"
)

// maxSubjects bounds one request. Each is looked up in every shard.
const maxSubjects = 10_000

type subjects struct {
	Posts       []string `json:"posts"`
	Accounts    []string `json:"accounts"`
	Collections []string `json:"collections"`
}

type reactions struct {
	Likes   int64 `json:"likes"`
	Reposts int64 `json:"reposts"`
}

type audience struct {
	Followers int64 `json:"followers"`
}

type counts struct {
	Posts       map[string]reactions `json:"posts"`
	Accounts    map[string]audience  `json:"accounts"`
	Collections map[string]int64     `json:"collections"`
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

// count reads all the counters in one request to each node.
func (s service) count(ctx context.Context, asked subjects) (counts, error) {
	var keys [][]byte
	for _, uri := range asked.Posts {
		keys = append(keys, postKey(nil, likeTag, uri), postKey(nil, repostTag, uri))
	}
	for _, did := range asked.Accounts {
		keys = append(keys, accountKey(nil, did))
	}
	for _, collection := range asked.Collections {
		keys = append(keys, collectionKey(nil, collection))
	}
	sums, err := s.reader.Sum(ctx, keys)
	if err != nil {
		return counts{}, err
	}
	next := func() (n int64) {
		n, sums = sums[0], sums[1:]
		return n
	}
	c := counts{map[string]reactions{}, map[string]audience{}, map[string]int64{}}
	for _, uri := range asked.Posts {
		c.Posts[uri] = reactions{next(), next()}
	}
	for _, did := range asked.Accounts {
		c.Accounts[did] = audience{next()}
	}
	for _, collection := range asked.Collections {
		c.Collections[collection] = next()
	}
	return c, nil
}
