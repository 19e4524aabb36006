package jetstream

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/collections"
	"github.com/larkfeed/atmirror/internal/feed"
)

// The protocol's limits.
const (
	maxCollections = 100
	maxDIDs        = 10_000
)

// wishes is the filters as a client gives them, in the URL or in an options_update.
type wishes struct {
	Collections []string `json:"wantedCollections"`
	DIDs        []string `json:"wantedDids"`
	MaxBytes    int      `json:"maxMessageSizeBytes"`
}

// filter is wishes that have been checked.
type filter struct {
	spec     feed.Spec
	maxBytes int // no limit unless positive
}

// memory is about what a connection holds for the filter, mostly in the shards' tails.
func (f filter) memory() int64 {
	const perName = 320
	n := 0
	for _, name := range slices.Concat(f.spec.DIDs, f.spec.Collections) {
		n += perName + len(name)
	}
	return int64(n)
}

func (w wishes) check() (f filter, err error) {
	patterns, dids := distinct(w.Collections), distinct(w.DIDs)
	if len(patterns) > maxCollections || len(dids) > maxDIDs {
		return f, fmt.Errorf("a client can want up to %d collections and %d DIDs", maxCollections, maxDIDs)
	}
	if i := slices.IndexFunc(dids, func(did string) bool { return !atp.ValidDID(did) }); i >= 0 {
		return f, fmt.Errorf("%.80q is not a DID", dids[i])
	}
	// Jetstream takes any text for a prefix. One that no collection can have matches nothing.
	possible := slices.DeleteFunc(slices.Clone(patterns), func(p string) bool {
		_, err := collections.Parse([]string{p})
		return err != nil && strings.HasSuffix(p, ".*")
	})
	f = filter{feed.Spec{Detail: changelog.New, DIDs: dids}, w.MaxBytes}
	f.spec.Collections, err = collections.Parse(possible)
	if len(possible) == 0 && len(patterns) > 0 {
		f.spec.Collections = collections.Filter{".*"}
	}
	return f, err
}

// distinct sorts names, and drops repeats and the empty one.
func distinct(names []string) []string {
	names = slices.DeleteFunc(names, func(name string) bool { return name == "" })
	slices.Sort(names)
	return slices.Clone(slices.Compact(names)) // The repeats' memory is not kept.
}

// request is what a connection begins with.
type request struct {
	filter
	cursor       uint64 // 0 for the live tail
	requireHello bool
}

// parseRequest passes over parameters that it does not know, as the original does.
func parseRequest(r *http.Request) (req request, err error) {
	q := parseQuery(r.URL.RawQuery)
	if q.Get("compress") == "true" || r.Header.Get("Socket-Encoding") == "zstd" {
		return req, errors.New("this server lacks Jetstream's zstd dictionary; turn that compression off, and offer permessage-deflate if you like")
	}
	cursor, err := strconv.ParseInt(cmp.Or(q.Get("cursor"), "-1"), 10, 64)
	if err != nil {
		return req, errors.New("cursor must be a time in Unix microseconds")
	} else if cursor >= 0 {
		req.cursor = uint64(max(cursor, 1))
	}
	w := wishes{Collections: q["wantedCollections"], DIDs: q["wantedDids"]}
	w.MaxBytes, _ = strconv.Atoi(q.Get("maxMessageSizeBytes")) // To Jetstream, what is no number is no limit.
	req.requireHello = q.Get("requireHello") == "true"
	req.filter, err = w.check()
	return req, err
}

// parseQuery reads one parameter at a time, since the library gives none at all of a query that has over 10,000.
func parseQuery(raw string) url.Values {
	all := url.Values{}
	for parameter := range strings.SplitSeq(raw, "&") {
		one, _ := url.ParseQuery(parameter) // Jetstream too passes over one that is malformed.
		for key, values := range one {
			all[key] = append(all[key], values...)
		}
	}
	return all
}

// start returns the first position to send, and the time_us before the first event's.
func (r request) start(now time.Time) (position, lastStamp uint64) {
	live := changelog.PositionAt(now)
	switch {
	case r.cursor == 0:
		return live, 0
	case wholeSeconds(r.cursor) > live: // Another node's clock may be ahead, so this errs towards repeats.
		return wholeSeconds(live), 0
	}
	return wholeSeconds(r.cursor), r.cursor
}

// parseUpdate reads a client's message. It returns nil for one of an unknown type.
func parseUpdate(data []byte) (*filter, error) {
	var msg struct {
		Type    string          `json:"type"`
		Payload json.RawMessage `json:"payload"`
	}
	if err := json.Unmarshal(data, &msg); err != nil || msg.Type != "options_update" {
		return nil, err
	}
	var w wishes
	if err := json.Unmarshal(msg.Payload, &w); err != nil {
		return nil, err
	}
	f, err := w.check()
	return &f, err
}
