package identity

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/gjson"
)

// Operation is a DID's state after one operation of its log.
type Operation struct {
	Doc
	Made time.Time // by the directory's clock
	// Nullified says that a recovery has struck it out.
	Nullified bool
	cid, prev string
}

// Log returns the states that a did:plc has been in, oldest first and nullified ones too, and the date of the last.
func (r *Resolver) Log(ctx context.Context, did string, urgent bool) (states []Doc, last time.Time, err error) {
	ops, err := r.Operations(ctx, did, urgent)
	for _, op := range ops {
		states, last = append(states, op.Doc), op.Made
	}
	return states, last, err
}

// Operations returns a did:plc's log, oldest first. It is empty if the directory does not serve it.
func (r *Resolver) Operations(ctx context.Context, did string, urgent bool) (ops []Operation, err error) {
	if !plcDID.MatchString(did) {
		return nil, nil
	}
	err = fetch(ctx, r.get, r.directory+"/"+did+"/log/audit", urgent, func(status int, body io.Reader) (err error) {
		switch {
		case status == http.StatusOK:
			ops, err = readLog(did, body)
		case status == http.StatusTooManyRequests || status >= http.StatusInternalServerError && status != http.StatusNotImplemented:
			err = fmt.Errorf("HTTP %d", status)
		}
		return err
	})
	return ops, err
}

// readLog keeps one operation's text at a time, since a log is not paged and grows for ever.
func readLog(did string, body io.Reader) (ops []Operation, err error) {
	in := json.NewDecoder(body)
	if start, err := in.Token(); err != nil || start != json.Delim('[') {
		return nil, errors.New("the log is not a JSON array")
	}
	for in.More() {
		var text json.RawMessage
		if err := in.Decode(&text); err != nil {
			return nil, err
		}
		line, err := parseLine(string(text))
		if err != nil {
			return nil, err
		} else if line.DID != did {
			return nil, errors.New("the log is of another DID")
		}
		ops = append(ops, Operation{
			Doc: parseOperation(line.operation), Made: line.made(), Nullified: gjson.GetBytes(text, "nullified").Type == gjson.True,
			cid: gjson.GetBytes(text, "cid").Str, prev: strings.Clone(line.operation.Get("prev").Str),
		})
	}
	if _, err := in.Token(); err != nil {
		return nil, fmt.Errorf("the log breaks off: %w", err)
	}
	markBypassed(ops)
	return ops, nil
}

// markBypassed nullifies the operations that the last one's chain goes round, as far back as that can be followed.
func markBypassed(ops []Operation) {
	for at := len(ops) - 1; at > 0 && ops[at].prev != ""; {
		prev := at - 1
		for prev >= 0 && ops[prev].cid != ops[at].prev {
			prev--
		}
		for i := prev + 1; prev >= 0 && i < at; i++ {
			ops[i].Nullified = true
		}
		at = prev
	}
}

var errExportBehind = errors.New("the export shows nothing from that date on")

// Exports reports whether the export has an operation of some date, or one soon after, that gave a DID a state.
// A state without a handle matches any, and one that is Gone matches any operation that leaves no key and no host.
// The directory's operator can remove an operation, and then nothing is added to say so.
func (r *Resolver) Exports(ctx context.Context, did string, state Doc, made time.Time) (bool, error) {
	at := follower{position: position{Time: made.Add(-time.Millisecond)}}
	lines, cut, err := r.fetchLines(ctx, r.get, at.after())
	if err == nil && !slices.ContainsFunc(lines, func(l exportLine) bool { return !l.made().Before(made) }) {
		return false, ErrExportEnds
	}
	earlier := false
	for _, l := range lines {
		if l.DID != did || l.made().Before(made) {
			continue
		}
		if l.gives(state) {
			return true, err
		}
		earlier = earlier || l.made().Sub(made) < time.Millisecond
	}
	if !earlier || err != nil {
		return false, err
	}
	// A short page need not be the last.
	at.Time = lines[len(lines)-1].made()
	next, _, err := r.fetchLines(ctx, r.get, at.after())
	if err == nil && (cut || len(lines) >= pageLines || slices.ContainsFunc(next, func(l exportLine) bool { return l.made().After(at.Time) })) {
		err = ErrDatedEarlier
	}
	return false, err
}

// ErrDatedEarlier means that the state was taken while its own operation's date could not be had, so that may lie anywhere after.
var ErrDatedEarlier = errors.New("the date is an earlier operation's")

// A search for an undated operation reads nearPages from the DID's last dated one on, and maxPages in all.
const nearPages, maxPages = 8, 128

var errLongSearch = errors.New("too much of the export would have to be read")

// ErrExportEnds means that the export has been searched to its end, which comes too early. It is behind, or the directory is quiet.
var ErrExportEnds = fmt.Errorf("%w", errExportBehind)

// ExportsUndated is Exports for an operation that was made between since and until. If
// the export has much in that time, only its start is searched, and the part from likely on.
func (r *Resolver) ExportsUndated(ctx context.Context, did string, state Doc, since, likely, until time.Time) (bool, error) {
	for page, at := 0, since; !at.After(until); page++ {
		if page == maxPages {
			return false, errLongSearch
		} else if page == nearPages && at.Before(likely) {
			at = likely
		}
		// The next page may have more of the last date.
		lines, _, err := r.fetchLines(ctx, r.get, (&follower{position: position{Time: at.Add(-time.Millisecond)}}).after())
		if slices.ContainsFunc(lines, func(l exportLine) bool { return l.DID == did && !l.made().Before(since) && l.gives(state) }) {
			return true, nil
		} else if err != nil {
			return false, err
		} else if len(lines) == 0 || !lines[len(lines)-1].made().After(at) {
			if page > 0 && len(lines) < pageLines {
				return false, ErrExportEnds
			}
			return false, errExportBehind
		}
		at = lines[len(lines)-1].made()
	}
	return false, nil
}

func (l exportLine) gives(state Doc) bool {
	op := parseOperation(l.operation)
	if state.Handle == "" {
		op.Handle = ""
	}
	return op == state || state.Gone && op.Key == "" && op.Host == ""
}
