package check

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"
)

// Client talks to the nodes' public HTTP ports.
type Client struct {
	URLs     func() []string // every node, up or not
	password string
	http     *http.Client
	dial     Dial
}

// Dial connects to a node.
type Dial func(ctx context.Context, network, address string) (net.Conn, error)

// NewClient returns a client. The password is empty for nodes that ask for none.
func NewClient(urls func() []string, password string) *Client {
	return NewClientOn(nil, urls, password)
}

// NewClientOn is NewClient on a network of the caller's. A nil dial is the real one.
func NewClientOn(dial Dial, urls func() []string, password string) *Client {
	return &Client{URLs: urls, password: password, dial: dial, http: &http.Client{Transport: &http.Transport{DialContext: dial, MaxIdleConnsPerHost: 64}}}
}

// Close drops idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// StatusError is a reply other than 200.
type StatusError struct {
	Code    int
	Name    string `json:"error"`
	Message string `json:"message"`
}

func (e *StatusError) Error() string { return fmt.Sprintf("%d %s %s", e.Code, e.Name, e.Message) }

// refusal returns the error's name if err is an answer about the thing asked
// for, and "" if the node merely failed to give one.
func refusal(err error) string {
	if e, ok := errors.AsType[*StatusError](err); ok && e.Code >= 400 && e.Code < 500 && e.Code != http.StatusTooManyRequests {
		return cmp.Or(e.Name, http.StatusText(e.Code))
	}
	return ""
}

func (c *Client) header() http.Header {
	h := http.Header{}
	if c.password != "" {
		h.Set("Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte("admin:"+c.password)))
	}
	return h
}

// Open sends a GET, or a POST of in as JSON unless it is nil, and returns the
// body of a 200.
func (c *Client) Open(ctx context.Context, url string, in any) (io.ReadCloser, error) {
	method, header := http.MethodGet, c.header()
	var body []byte
	if in != nil {
		var err error
		if body, err = json.Marshal(in); err != nil {
			return nil, err
		}
		method = http.MethodPost
		header.Set("Content-Type", "application/json")
	}
	req, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.Header = header
	resp, err := c.http.Do(req)
	if err != nil {
		return nil, err
	}
	if resp.StatusCode == http.StatusOK {
		return resp.Body, nil
	}
	defer resp.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(resp.Body, 2<<10))
	refused := &StatusError{Code: resp.StatusCode}
	if json.Unmarshal(text, refused) != nil {
		refused.Message = string(bytes.TrimSpace(text))
	}
	return nil, refused
}

// Call is Open with the reply decoded into out, or dropped if out is nil.
func (c *Client) Call(ctx context.Context, url string, in, out any) error {
	body, err := c.Open(ctx, url, in)
	if err != nil {
		return err
	}
	defer body.Close()
	data, err := io.ReadAll(body)
	if err != nil || out == nil {
		return err
	}
	return json.Unmarshal(data, out)
}

// Clock returns a node's idea of the time, to the second.
func (c *Client) Clock(ctx context.Context, node string) (time.Time, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, node+"/healthz", nil)
	if err != nil {
		return time.Time{}, err
	}
	resp, err := c.http.Do(req)
	if err != nil {
		return time.Time{}, err
	}
	defer resp.Body.Close()
	return http.ParseTime(resp.Header.Get("Date"))
}
