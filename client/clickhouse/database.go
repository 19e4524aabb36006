package clickhouse

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/client/internal/sink"
	"github.com/larkfeed/atmirror/internal/nodeapi"
	"github.com/larkfeed/atmirror/internal/usage"
)

const (
	connectTimeout = 10 * time.Second
	// queryTimeout is for a server that hangs. The dialer notices a dead one much sooner.
	queryTimeout = 5 * time.Minute
	// idleTimeout is under the server's own, so that it closes no connection which is about to be used.
	idleTimeout  = 5 * time.Second
	maxIdle      = 256
	maxReply     = 64 << 20
	maxErrorText = 1000

	unknownSetting = "115"
	accessDenied   = "497"
)

var errDenied = errors.New("the sink's user lacks a right")

// settings go with every query, so that nothing rests on the user's profile.
var settings = url.Values{
	// A reply says that the query is over, and its status says how it went.
	"async_insert": {"0"}, "wait_end_of_query": {"1"}, "materialized_views_ignore_errors": {"0"},
	// Answers are current and whole.
	"use_query_cache": {"0"}, "apply_mutations_on_fly": {"0"}, "limit": {"0"}, "read_overflow_mode": {"throw"}, "result_overflow_mode": {"throw"},
	"set_overflow_mode": {"throw"}, "group_by_overflow_mode": {"throw"}, "timeout_overflow_mode": {"throw"},
	// A step is one block, whose token holds for each view.
	"max_insert_threads": {"1"}, "min_insert_block_size_rows": {fmt.Sprint(blockRows)}, "min_insert_block_size_bytes": {"1000000000"},
	"deduplicate_insert": {"enable"}, "deduplicate_insert_select": {"disable"}, "deduplicate_blocks_in_dependent_materialized_views": {"1"},

	"max_query_size": {fmt.Sprint(maxReply)}, "output_format_json_quote_64bit_integers": {"0"},
}

// lastingCodes are the server's errors that need a person: an unknown name or setting or bad syntax, as from
// an old server, an unknown database, a wrong user or password, and a lack of rights. All others are tried again.
var lastingCodes = []string{"47", "62", unknownSetting, "81", "192", "193", "194", "516", "164", accessDenied}

// database is one database of a server, over HTTP.
type database struct {
	server url.URL
	user   *url.Userinfo
	name   string
	client http.Client
}

func newDatabase(address string) (*database, error) {
	u, err := url.Parse(address)
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" || u.RawQuery != "" {
		// The library's message quotes the address, which may hold a password.
		return nil, usage.Mistake(errors.New("the database must be named like http://user:password@host:8123/name"))
	} else if err := usage.CheckLogin(address, usage.HTTP); err != nil {
		return nil, err
	}
	return &database{
		server: url.URL{Scheme: u.Scheme, Host: u.Host, Path: "/"}, user: u.User, name: cmp.Or(strings.Trim(u.Path, "/"), "default"),
		client: http.Client{
			Timeout: queryTimeout,
			// A redirect would turn the request into a GET, which the server answers with "Ok."
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
			Transport: &http.Transport{
				Proxy: http.ProxyFromEnvironment, DialContext: sink.WatchfulDialer(connectTimeout).DialContext,
				TLSHandshakeTimeout: connectTimeout, IdleConnTimeout: idleTimeout, MaxIdleConnsPerHost: maxIdle,
			},
		},
	}, nil
}

// exec runs statements in turn.
func (d *database) exec(ctx context.Context, statements ...string) error {
	for _, sql := range statements {
		if _, err := d.post(ctx, url.Values{}, []byte(sql)); err != nil {
			return err
		}
	}
	return nil
}

// insertOnce runs an insert, which a table that remembers the token ignores.
func (d *database) insertOnce(ctx context.Context, token, sql string) error {
	// With the default, 26.2 ignores the token of a query that is not sorted.
	_, err := d.post(ctx, url.Values{"insert_deduplication_token": {token}, "deduplicate_insert_select": {"enable_even_for_bad_queries"}}, []byte(sql))
	return err
}

func (d *database) insertRows(ctx context.Context, table string, rows []byte) error {
	_, err := d.post(ctx, url.Values{"query": {"INSERT INTO " + table + " FORMAT RowBinary"}}, rows)
	return err
}

// query returns a T for each row, with the columns in the fields of their names.
func query[T any](ctx context.Context, d *database, sql string) ([]T, error) {
	text, err := d.post(ctx, url.Values{"default_format": {"JSON"}}, []byte(sql))
	if err != nil {
		return nil, err
	}
	var reply struct{ Data []T }
	if err := json.Unmarshal(text, &reply); err != nil {
		return nil, fmt.Errorf("%s does not answer like ClickHouse: %w", d.server.Host, err)
	}
	return reply.Data, nil
}

// queryRow returns the first row, or the zero T.
func queryRow[T any](ctx context.Context, d *database, sql string) (row T, err error) {
	rows, err := query[T](ctx, d, sql)
	if len(rows) > 0 {
		row = rows[0]
	}
	return row, err
}

// has reports whether the end of a query finds a row.
func (d *database) has(ctx context.Context, rows string) (bool, error) {
	found, err := query[struct{}](ctx, d, `SELECT 1 `+rows+` LIMIT 1`)
	return len(found) > 0, err
}

func (d *database) post(ctx context.Context, own url.Values, body []byte) ([]byte, error) {
	params := maps.Clone(settings)
	maps.Copy(params, own)
	params.Set("database", d.name)
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, d.server.String()+"?"+params.Encode(), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if password, _ := d.user.Password(); d.user != nil {
		req.SetBasicAuth(d.user.Username(), password)
	}
	resp, err := d.client.Do(req)
	if err != nil {
		// The outer error only adds the long URL.
		return nil, sink.Passing(unanswered{fmt.Errorf("ClickHouse at %s: %w", d.server.Host, errors.Unwrap(err))})
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(io.LimitReader(resp.Body, maxReply))
	code := resp.Header.Get("X-ClickHouse-Exception-Code")
	if err != nil {
		return nil, sink.Passing(unanswered{fmt.Errorf("ClickHouse at %s: %w", d.server.Host, err)})
	} else if resp.StatusCode == http.StatusOK && code == "" {
		return text, nil
	}
	err = fmt.Errorf("ClickHouse at %s: %s: %s", d.server.Host, resp.Status, bytes.TrimSpace(text[:min(len(text), maxErrorText)]))
	switch code {
	case unknownSetting:
		err = fmt.Errorf("the sink needs ClickHouse 26.2 or later: %w", err)
	case accessDenied:
		err = fmt.Errorf("%w: %w", errDenied, err)
	}
	// A reply without a code is a proxy's.
	if slices.Contains(lastingCodes, code) || code == "" && !nodeapi.MayPass(resp.StatusCode) {
		return nil, err
	} else if code == "" {
		err = unanswered{err}
	}
	return nil, sink.Passing(err)
}

// unanswered is the failure of a request on its way, which says nothing of the query.
type unanswered struct{ error }

func (u unanswered) Unwrap() error { return u.error }

// isUnanswered leaves out a query that has run out of time, since it would do so again.
func isUnanswered(err error) bool {
	_, ok := errors.AsType[unanswered](err)
	_, onTheWire := errors.AsType[*net.OpError](err)
	return ok && (onTheWire || !errors.Is(err, context.DeadlineExceeded))
}

var escapes = strings.NewReplacer(`\`, `\\`, `'`, `\'`, "`", "\\`")

func literal(text string) string { return "'" + escapes.Replace(text) + "'" }

func identifier(name string) string { return "`" + escapes.Replace(name) + "`" }

// list returns a tuple of literals.
func list(texts []string) string {
	literals := make([]string, len(texts))
	for i, text := range texts {
		literals[i] = literal(text)
	}
	return "(" + strings.Join(literals, ", ") + ")"
}
