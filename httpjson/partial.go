package httpjson

import (
	"encoding/json"
	"net/http"

	"github.com/larkfeed/atmirror/internal/query"
)

// PartialHeader lists the reasons why an answer may lack something. A [Handler] sets it from the reads that it has made with its request's context.
const PartialHeader = "Atmirror-Partial"

func markPartial(w http.ResponseWriter, r *http.Request) {
	if gaps := query.GapsOf(r.Context()); gaps != 0 {
		w.Header().Set(PartialHeader, gaps.String())
	}
}

// WithPartial repeats those reasons in the field "partial" of fn's reply, which must be an object.
func WithPartial(fn Handler) Handler {
	return func(r *http.Request) (any, error) {
		reply, err := fn(r)
		reasons := query.GapsOf(r.Context()).Names()
		if err != nil || reasons == nil {
			return reply, err
		}
		return partialReply{reply, reasons}, nil
	}
}

type partialReply struct {
	reply   any
	reasons []string
}

func (p partialReply) MarshalJSON() ([]byte, error) {
	body, err := json.Marshal(p.reply)
	if err != nil || body[0] != '{' {
		return body, err
	}
	if body = body[:len(body)-1]; len(body) > 1 {
		body = append(body, ',')
	}
	field, err := json.Marshal(map[string][]string{"partial": p.reasons})
	return append(body, field[1:]...), err
}
