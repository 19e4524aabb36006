package check

import (
	"context"
	"fmt"
	"maps"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/fxamacker/cbor/v2"

	"github.com/larkfeed/atmirror/sim"
)

const (
	backlinksPath = "/xrpc/blue.microcosm.links."
	// So many of the longest lists are compared, as many that the stream has changed, and as many of the others.
	listsOfEachKind = 15
)

// linkList is the links to a subject from a source.
type linkList struct{ subject, source string }

// linkTruth is the records that must be in a list, as "DID/collection/key".
type linkTruth struct {
	records []string
	// atFirst counts those of the time before any commit or takedown.
	atFirst int
}

var linkPattern = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9+.-]*:[^\x00- ]+$`)

// collectLinks notes the links in a decoded value. Its path starts with a dot, unless it is the whole record.
func collectLinks(found map[linkList]bool, collection, path string, value any) {
	switch value := value.(type) {
	case string:
		if linkPattern.MatchString(value) {
			found[linkList{value, collection + ":" + path[1:]}] = true
		}
	case map[any]any:
		for name, field := range value {
			collectLinks(found, collection, fmt.Sprint(path, ".", name), field)
		}
	case []any:
		for _, item := range value {
			fields, _ := item.(map[any]any)
			if kind, _ := fields["$type"].(string); len(path) < 1000 {
				collectLinks(found, collection, path+"["+kind+"]", item)
			}
		}
	}
}

// Backlinks compares the answers of --backlinks with the true records of the accounts that are shown.
func (f *Final) Backlinks(ctx context.Context, fig Figures) error {
	truth, err := f.trueLinks(ctx)
	if err != nil {
		return err
	}
	lists := slices.Collect(maps.Keys(truth))
	var sample []linkList
	for _, weight := range []func(linkTruth) int{
		func(t linkTruth) int { return len(t.records) },
		func(t linkTruth) int { return min(max(len(t.records)-t.atFirst, t.atFirst-len(t.records)), 1) },
		func(linkTruth) int { return 0 },
	} {
		rank := func(l linkList) uint64 {
			return uint64(weight(truth[l]))<<32 | xxhash.Sum64String(l.subject+l.source)>>32
		}
		sample = append(sample, highest(lists, listsOfEachKind, rank)...)
	}
	fig["backlinks_checked"] = 0
	for _, l := range sample {
		fig["backlinks_checked"] += float64(len(truth[l].records))
	}
	return f.onceSettled(ctx, 0, func() error {
		return each(ctx, len(sample), func(i int) error { return f.compareLinks(ctx, sample[i], truth[sample[i]].records) })
	})
}

// highest returns the n items of the highest rank.
func highest[T any](items []T, n int, rank func(T) uint64) (best []T) {
	byRank := map[uint64]T{}
	for _, item := range items {
		byRank[rank(item)] = item
	}
	ranks := slices.Sorted(maps.Keys(byRank))
	for _, r := range ranks[max(0, len(ranks)-n):] {
		best = append(best, byRank[r])
	}
	return best
}

func (f *Final) trueLinks(ctx context.Context) (map[linkList]linkTruth, error) {
	decoder, err := cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid, MaxNestedLevels: 65535}.DecMode()
	if err != nil {
		return nil, err
	}
	type truth = map[linkList]linkTruth
	oneIn := f.subjectsOneIn()
	parts, err := fold(ctx, f.Net.NumRepos(), func() truth { return truth{} }, func(lists truth, i int) error {
		repo, found := f.Net.Repo(i), map[linkList]bool{}
		base, _ := repo.Base()
		for turn, rev := range []sim.Rev{base, f.served(i)} {
			for r := range recordsAt(repo, rev) {
				var value any
				if r.Oversized {
					continue
				} else if err := decoder.Unmarshal(r.Bytes, &value); err != nil {
					return fmt.Errorf("the simulator's record %s: %w", r.Path, err)
				}
				clear(found)
				collectLinks(found, r.Collection, "", value)
				for l := range found {
					if t := lists[l]; xxhash.Sum64String(l.subject)%oneIn != 0 {
						continue
					} else if turn == 0 {
						lists[l] = linkTruth{t.records, t.atFirst + 1}
					} else {
						lists[l] = linkTruth{append(t.records, repo.DID()+"/"+string(r.Path)), t.atFirst}
					}
				}
			}
		}
		return nil
	})
	all := parts[0]
	for _, part := range parts[1:] {
		for l, t := range part {
			all[l] = linkTruth{append(all[l].records, t.records...), all[l].atFirst + t.atFirst}
		}
	}
	return all, err
}

func (f *Final) compareLinks(ctx context.Context, l linkList, records []string) error {
	var dids []string
	records = slices.Sorted(slices.Values(records))
	for _, r := range records {
		did, _, _ := strings.Cut(r, "/")
		dids = append(dids, did)
	}
	dids = slices.Compact(dids)
	some := append([]string{f.Net.Repo(0).DID()}, dids[:min(len(dids), 3)]...)
	ofSome := slices.DeleteFunc(slices.Clone(records), func(r string) bool { return !slices.Contains(some, r[:strings.IndexByte(r, '/')]) })
	for _, ask := range []struct {
		method     string
		dids, want []string
		total      int
	}{
		{"getBacklinksCount", nil, nil, len(records)},
		{"getBacklinks", nil, records, len(records)},
		{"getBacklinks", some, ofSome, len(ofSome)},
		{"getBacklinkDids", nil, dids, len(dids)},
	} {
		query := url.Values{"subject": {l.subject}, "source": {l.source}, "did": ask.dids, "limit": {strconv.Itoa(min(ask.total/3+1, 1000))}}
		if err := f.compareLinkPages(ctx, backlinksPath+ask.method+"?"+query.Encode(), ask.want, ask.total); err != nil {
			return err
		}
	}
	return nil
}

// compareLinkPages asks another node for each page. want is sorted.
func (f *Final) compareLinkPages(ctx context.Context, path string, want []string, total int) error {
	var got []string
	for turn, cursor := 0, ""; (turn == 0 || cursor != "") && turn <= len(want); turn++ {
		var page struct {
			Total   int
			Records []struct{ DID, Collection, RKey string }
			DIDs    []string `json:"linking_dids"`
			Cursor  string
		}
		if err := f.call(ctx, f.node(turn+len(path))+path+cursorParam(cursor), nil, &page); err != nil {
			return err
		} else if page.Total != total {
			return fmt.Errorf("%s: the total is %d, want %d", path, page.Total, total)
		}
		for _, r := range page.Records {
			got = append(got, r.DID+"/"+r.Collection+"/"+r.RKey)
		}
		got, cursor = append(got, page.DIDs...), page.Cursor
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		return fmt.Errorf("%s: got %.300s, want %.300s", path, fmt.Sprint(got), fmt.Sprint(want))
	}
	return nil
}
