package identity

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/tidwall/gjson"
)

// Log returns the states that a did:plc has been in, oldest first and nullified ones too,
// and the date of the last. It returns none if the directory does not serve that list.
func (r *Resolver) Log(ctx context.Context, did string, urgent bool) (states []Doc, last time.Time, err error) {
	if !plcDID.MatchString(did) {
		return nil, last, nil
	}
	status, text, err := r.fetchDocument(ctx, r.directory+"/"+did+"/log/audit", urgent)
	switch {
	case err != nil:
		return nil, last, err
	case status == http.StatusTooManyRequests || status >= http.StatusInternalServerError && status != http.StatusNotImplemented:
		return nil, last, fmt.Errorf("HTTP %d", status)
	case status != http.StatusOK:
		return nil, last, nil
	case !validJSON(text) || !gjson.Parse(text).IsArray():
		return nil, last, errors.New("the log is not a JSON array")
	}
	for _, op := range gjson.Parse(text).Array() {
		line, err := parseLine(op.Raw)
		if err != nil {
			return nil, last, err
		} else if line.DID != did {
			return nil, last, errors.New("the log is of another DID")
		}
		states, last = append(states, parseOperation(line.operation)), line.made()
	}
	return states, last, nil
}
