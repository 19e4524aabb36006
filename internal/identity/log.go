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
	labelKey  string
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
			labelKey: strings.Clone(line.operation.Get("verificationMethods.atproto_label").Str),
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

// ErrExportEnds means that the export shows nothing from some date on. It is behind, or the directory is quiet.
var ErrExportEnds = errors.New("the export shows nothing from that date on")

// Exports reports whether the export has an operation of some date, or one soon after, that gave a DID a state.
// A state without a handle matches any, and one that is Gone matches any operation that leaves no key and no host.
// The directory's operator can remove an operation, and then nothing is added to say so.
func (r *Resolver) Exports(ctx context.Context, did string, state Doc, made time.Time) (bool, error) {
	at := follower{position: position{Time: made.Add(-time.Millisecond)}}
	lines, _, err := r.fetchLines(ctx, r.get, at.after())
	if err != nil {
		return false, err
	}
	if lines = slices.DeleteFunc(lines, func(l exportLine) bool { return l.made().Before(made) }); len(lines) == 0 {
		return false, ErrExportEnds
	}
	lines = slices.DeleteFunc(lines, func(l exportLine) bool { return l.DID != did })
	has := slices.ContainsFunc(lines, func(l exportLine) bool { return l.gives(state) })
	if !has && len(lines) > 0 && lines[0].made().Sub(made) < time.Millisecond {
		return false, errors.New("the date is another operation's")
	}
	return has, nil
}

func (l exportLine) gives(state Doc) bool {
	op := parseOperation(l.operation)
	if state.Handle == "" {
		op.Handle = ""
	}
	if state.Key == "" && op.Key.Unsupported() {
		op.Key = "" // A state from before version.Seventh cannot hold it.
	}
	return op == state || state.Gone && op.Key == "" && op.Host == ""
}
