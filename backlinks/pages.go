package backlinks

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"hash/crc32"
	"slices"
	"time"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/httpjson"
)

// clockSlack is how far ahead of ours an honest host's clock may be.
const clockSlack = time.Minute

// maxScans bounds the work for one page. Each passes over 2,000 deleted links or more.
const maxScans = 10

// accountOrder is the order of getBacklinkDids.
const accountOrder = "accounts"

// place is where a page begins.
type place struct {
	placeHead
	after []byte
}

type placeHead struct {
	Query uint32 // a checksum, which tells a cursor of another query
	// Future is the lowest key that was from the future at the first page, and InFuture says that the list has come to those.
	Future   [8]byte
	InFuture bool
}

func (p place) cursor() *string {
	head, _ := binary.Append(nil, binary.BigEndian, p.placeHead) // Its size is fixed.
	return new(hex.EncodeToString(append(head, p.after...)))
}

// paging reads the cursor and the limit of a request for the list in some order.
func (r request) paging(order string) (at place, limit int, err error) {
	const clockBits = 10
	query := crc32.ChecksumIEEE(append([]byte(order), r.list[:]...))
	at.Query = query
	binary.BigEndian.PutUint64(at.Future[:], uint64(r.now.Add(clockSlack).UnixMicro())<<clockBits)
	cursor, err := hex.DecodeString(r.FormValue("cursor"))
	if err == nil && len(cursor) > 0 {
		var n int
		n, err = binary.Decode(cursor, binary.BigEndian, &at.placeHead)
		at.after = cursor[n:]
	}
	if err != nil || at.Query != query || at.Future[0] >= several {
		return at, 0, httpjson.BadRequest("the cursor does not belong to this query")
	}
	limit, err = httpjson.Limit(r.Request, usualLimit, maxLimit)
	return at, limit, err
}

// link is a record in a list.
type link struct {
	did         string
	key, cursor []byte
}

// linkSet is all or some of a list's links.
type linkSet struct {
	total int64
	// scan takes a range of keys. If it returns fewer than the Limit before the range's end, it says where it stopped.
	scan func(atmirror.Range) (links []link, stopped []byte, err error)
}

// page puts keys from the future last in either order, since an author could otherwise stay at the top for good.
func (s linkSet) page(at place, oldestFirst bool, limit int) (page []link, next *string, err error) {
	// Few lists have such keys, so a first page tries one scan of all.
	scansAll := len(at.after) == 0 && !at.InFuture
	isFuture := func(l link) bool { return bytes.Compare(l.key, at.Future[:]) >= 0 }
	for {
		r := atmirror.Range{From: []byte{textKey}, To: at.Future[:], After: at.after, Reverse: !oldestFirst, Limit: limit + 1 - len(page)}
		if at.InFuture {
			r.From, r.To = at.Future[:], []byte{several}
		} else if scansAll {
			r.To = []byte{several}
		}
		found, stopped, err := s.scan(r)
		if err != nil {
			return nil, nil, err
		} else if scansAll && (stopped != nil || slices.ContainsFunc(found, isFuture)) {
			scansAll = false
			continue
		}
		for _, l := range found {
			if len(page) == limit {
				return page, at.cursor(), nil
			}
			page, at.after = append(page, l), l.cursor
		}
		if at.after = stopped; stopped != nil {
			return page, at.cursor(), nil
		} else if at.InFuture || scansAll {
			return page, nil, nil
		}
		at.InFuture = true
	}
}

// scan tries hard to fill a page, since some clients take a short one for the last. Among very many deleted links it stops, and says where.
func (s service) scan(ctx context.Context, r atmirror.Range) (entries []atmirror.IndexEntry, stopped []byte, _ error) {
	for range maxScans {
		more, next, err := s.reader.ScanPage(ctx, r)
		if entries = append(entries, more...); err != nil || next == nil || len(more) == r.Limit {
			return entries, nil, err
		}
		r.After, r.Limit = next, r.Limit-len(more)
	}
	return entries, r.After, nil
}

func (s service) allLinks(ctx context.Context, l list) (set linkSet, err error) {
	set.total, _, err = s.totals(ctx, l)
	set.scan = func(r atmirror.Range) (links []link, _ []byte, _ error) {
		r.Prefix = l[:]
		entries, stopped, err := s.scan(ctx, r)
		for _, e := range entries {
			links = append(links, link{e.DID, e.Key[len(l):], e.Cursor})
		}
		return links, stopped, err
	}
	return set, err
}

// linksFrom reads only the rows of some accounts, so it costs the same however long the list is.
func (s service) linksFrom(ctx context.Context, l list, dids []string) (set linkSet, err error) {
	keys := make([]atmirror.Key, len(dids))
	for i, did := range dids {
		keys[i] = atmirror.Key{DID: did, Key: l[:]}
	}
	values, err := s.reader.Lookup(ctx, keys)
	var singles []link
	var owners []atmirror.Key
	for i, value := range values {
		held := holdingOf(value)
		if set.total += held.links; held.isSeveral() {
			owners = append(owners, atmirror.Key{DID: dids[i], Key: ownerOf(dids[i])})
		} else if held.only != nil {
			singles = append(singles, linkFrom(dids[i], held.only))
		}
	}
	set.scan = func(r atmirror.Range) ([]link, []byte, error) {
		links, err := s.scanOwners(ctx, l, owners, r)
		order := bytes.Compare
		if r.Reverse {
			order = func(a, b []byte) int { return bytes.Compare(b, a) }
		}
		links = slices.DeleteFunc(append(links, singles...), func(l link) bool {
			return bytes.Compare(l.key, r.From) < 0 || bytes.Compare(l.key, r.To) >= 0 || len(r.After) > 0 && order(l.cursor, r.After) <= 0
		})
		slices.SortFunc(links, func(a, b link) int { return order(a.cursor, b.cursor) })
		return links[:min(len(links), r.Limit)], nil, err
	}
	return set, err
}

// linkFrom gives a link a cursor that orders by key, and then by account.
func linkFrom(did string, key []byte) link {
	return link{did, key, slices.Concat(key, []byte{0}, []byte(did))}
}

// scanOwners returns at least the first links in a range whose After is from linkFrom.
func (s service) scanOwners(ctx context.Context, l list, owners []atmirror.Key, r atmirror.Range) (links []link, _ error) {
	if end := bytes.LastIndexByte(r.After, 0); end > 0 && r.Reverse {
		r.To = r.After[:end+1]
	} else if end > 0 {
		r.From = r.After[:end]
	}
	// Each owner may have a link with the first key, and with the last. Those come in another order than the cursors'.
	r.Prefix, r.After, r.Limit = l[:], nil, r.Limit+2*len(owners)
	for more := len(owners) > 0; more; more = r.After != nil && len(links) < r.Limit {
		entries, next, err := s.reader.ScanMany(ctx, owners, r)
		if err != nil {
			return nil, err
		}
		for _, e := range entries {
			links = append(links, linkFrom(e.DID, e.Key[len(l)+len(owners[0].Key):]))
		}
		r.After = next
	}
	return links, nil
}
