// Package nodeapi is the caller's side of a node's HTTP API: how a node is named,
// how the password is sent, and how a refusal is read. It links nothing of the engine.
package nodeapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/larkfeed/atmirror/internal/usage"
)

// AdminUser is the one user name of Basic authentication.
const AdminUser = "admin"

const maxRefusalBytes = 64 << 10

// The text is not quoted, since it may hold a password.
var errNodeName = usage.Mistake(errors.New("a node is named like 127.0.0.1:2480 or https://mirror.example.com"))

// NewRequest makes a request to a node that is given as HOST:PORT or as a URL. It
// fails only if the node is not named that way.
func NewRequest(ctx context.Context, method, node, path, password string, body io.Reader) (*http.Request, error) {
	if !strings.Contains(node, "://") {
		node = "http://" + node
	}
	req, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(node, "/")+path, body)
	// After a ? or a #, the path would not be one.
	if err != nil || strings.ContainsAny(node, "@?#") || req.URL.Host == "" || req.URL.Scheme != "http" && req.URL.Scheme != "https" {
		return nil, errNodeName
	}
	if password != "" {
		req.SetBasicAuth(AdminUser, password)
	}
	return req, nil
}

// Refusal reads the error in a reply that is not a success. A reply that no node
// would give is named after its status, and says so.
func Refusal(resp *http.Response) (name, message string) {
	var r struct{ Error, Message string }
	err := json.NewDecoder(io.LimitReader(resp.Body, maxRefusalBytes)).Decode(&r)
	if err != nil || r.Error == "" || r.Message == "" || r.Message == http.StatusText(resp.StatusCode) {
		return resp.Status, fmt.Sprintf("%s answered %s; is that a node's HTTP address?", resp.Request.URL.Host, resp.Status)
	}
	return r.Error, r.Message
}
