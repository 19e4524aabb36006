// Package httpjson is how the engine's HTTP routes answer, for apps whose routes
// should answer the same way: JSON replies, errors in XRPC's shape, a deadline
// that outlasts a failover, a limit on request bodies, and refusals when
// the node's cores, or its memory for clients, are in use.
package httpjson

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/strictjson"
)

// Limits on a request served by [Handler].
const (
	Timeout      = 15 * time.Second
	MaxBodyBytes = 8 << 20
)

// Error is a refusal: an answer about the thing asked for.
type Error struct {
	Code    int    `json:"-"`
	Name    string `json:"error"`
	Message string `json:"message"`
}

func (e *Error) Error() string { return e.Message }

// Errorf returns an [Error].
func Errorf(code int, name, format string, args ...any) error {
	return &Error{code, name, fmt.Sprintf(format, args...)}
}

// BadRequest returns the error for a mistake in a request.
func BadRequest(format string, args ...any) error {
	return Errorf(http.StatusBadRequest, "InvalidRequest", format, args...)
}

// Handler serves what a function returns, within [Timeout].
type Handler func(*http.Request) (any, error)

func (fn Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) { fn.Within(Timeout)(w, r) }

// Within serves the function with another deadline.
func (fn Handler) Within(timeout time.Duration) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(query.ForRequest(r.Context()), timeout)
		defer cancel()
		r = r.WithContext(ctx)
		r.Body = http.MaxBytesReader(w, r.Body, MaxBodyBytes)
		if _, err := url.ParseQuery(r.URL.RawQuery); err != nil { // URL.Query would leave parameters out in silence.
			WriteError(w, BadRequest("the request's query: %v", err))
		} else if reply, err := fn(r); err != nil {
			WriteError(w, query.ErrorOf(ctx, err))
		} else {
			markPartial(w, r)
			Write(w, http.StatusOK, reply)
		}
	}
}

// Read decodes a request's body, which must be one value. It refuses fields that v lacks, or that are given twice.
func Read(r *http.Request, v any) error {
	err := strictjson.Read(chargedBody{r}, v)
	if err == nil || errors.Is(err, memory.ErrBusy) {
		return err
	}
	return BadRequest("the request's JSON body: %v", err)
}

// chargedBody charges a body to its client as it arrives: once for the values, and
// three times for the decoder's growing buffer.
type chargedBody struct{ r *http.Request }

func (b chargedBody) Read(p []byte) (int, error) {
	n, err := b.r.Body.Read(p)
	ctx := b.r.Context()
	if refusal := memory.ClaimOf(ctx).Take(ctx, 4*int64(n)); refusal != nil {
		return 0, refusal
	}
	return n, err
}

// Limit returns the request's "limit" parameter, or usual if it has none.
func Limit(r *http.Request, usual, most int) (int, error) {
	text := r.URL.Query().Get("limit")
	if text == "" {
		return usual, nil
	}
	n, err := strconv.Atoi(text)
	if err != nil || n < 1 || n > most {
		return 0, BadRequest("limit must be a number from 1 to %d", most)
	}
	return n, nil
}

// Write sends v.
func Write(w http.ResponseWriter, code int, v any) {
	body, err := json.Marshal(v)
	if err != nil {
		WriteError(w, Errorf(http.StatusInternalServerError, "InternalServerError", "%v", err))
		return
	}
	w.Header().Set("Content-Type", "application/json; charset=utf-8")
	w.WriteHeader(code)
	_, _ = w.Write(append(body, '\n')) // The client has gone; there is nobody to tell.
}
