package client

import (
	"context"
	"errors"
	"io"
	"net/url"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/verify/car"
)

// RepoStatus is a host's answer about one account.
type RepoStatus struct {
	Active  bool
	Status  string
	Rev     atp.Rev      // zero if absent or malformed
	Head    atp.ShortCID // likewise
	Missing bool         // the host does not know the account
	// Redirected is set if this is the word of a server that the host redirected to.
	Redirected bool
}

// GetRepo downloads an export or, with since, only what is newer.
func (cl *Client) GetRepo(ctx context.Context, c *Call, host, did string, since atp.Rev) (io.ReadCloser, error) {
	c.URL, c.maxBytes = host+getRepoPath+"?did="+url.QueryEscape(did), maxExportBytes
	if since != 0 {
		c.URL += "&since=" + since.String()
	}
	return cl.query(ctx, c)
}

// statusOf returns what a verdict says, or else the error.
func statusOf(err error) (RepoStatus, error) {
	if verdict, ok := errors.AsType[*RepoError](err); ok {
		return verdict.Status(), nil
	}
	if stranger, ok := errors.AsType[*strangerError](err); ok {
		status := stranger.verdict.Status()
		status.Redirected = true
		return status, nil
	}
	return RepoStatus{}, err
}

// Status asks getRepoStatus. A verdict is an answer too.
func (cl *Client) Status(ctx context.Context, c *Call, host, did string) (RepoStatus, error) {
	c.URL = host + getStatusPath + "?did=" + url.QueryEscape(did)
	reply, err := cl.QueryJSON(ctx, c)
	if err != nil {
		return statusOf(err)
	}
	l := parseAccount(reply)
	if !reply.Get("active").IsBool() || l.DID != did {
		return RepoStatus{}, errors.New("host's account status does not say whether this account is active")
	}
	return RepoStatus{Active: l.Active, Status: l.Status, Rev: l.Rev, Redirected: c.Redirected}, nil
}

// LatestCommit asks getLatestCommit, likewise.
func (cl *Client) LatestCommit(ctx context.Context, c *Call, host, did string) (RepoStatus, error) {
	c.URL = host + getLatestPath + "?did=" + url.QueryEscape(did)
	reply, err := cl.QueryJSON(ctx, c)
	if err != nil {
		return statusOf(err)
	}
	latest := RepoStatus{Active: true, Redirected: c.Redirected, Head: parseHead(reply.Get("cid"))}
	if latest.Rev, err = atp.ParseRev(reply.Get("rev").Str); err != nil && latest.Head == 0 {
		return RepoStatus{}, err
	}
	return latest, nil
}

// parseHead gives zero for what is not a CID.
func parseHead(value gjson.Result) atp.ShortCID {
	cid, _ := atp.ParseCID(value.Str)
	return cid.Short()
}

// parseAccount reads a row of a listing, or a reply to getRepoStatus. A field of
// the wrong type spoils nothing else. It keeps no part of the reply alive.
func parseAccount(row gjson.Result) Listed {
	l := Listed{Active: true}
	row.ForEach(func(name, value gjson.Result) bool {
		switch name.Str {
		case "did":
			l.DID = strings.Clone(value.Str)
		case "rev":
			l.Rev, _ = atp.RevFromText(value.Str)
		case "head":
			l.Head = parseHead(value)
		case "active":
			l.Active = value.Type != gjson.False
		case "status":
			if len(value.Str) <= maxStatusLen {
				l.Status = strings.ToValidUTF8(strings.Clone(value.Str), "?")
			}
		}
		return true
	})
	return l
}

// ExportedHead reads only the header of an export.
func (cl *Client) ExportedHead(ctx context.Context, c *Call, host, did string, since atp.Rev) (RepoStatus, error) {
	body, err := cl.GetRepo(ctx, c, host, did, since)
	if err != nil {
		return statusOf(err)
	}
	header := car.FromStream(io.LimitReader(body, maxErrorBytes), make([]byte, 256))
	root, err := header.Root()
	if err = errors.Join(err, body.Close()); err != nil { // A web page says nothing of the account.
		return RepoStatus{}, err
	}
	return RepoStatus{Active: true, Head: root.Short()}, nil
}

// Unserved reports whether a host has no such method. Some give a web page for every path that they do not know.
func (c *Call) Unserved(err error) bool { return IsNoMethod(err) || err != nil && c.StandIn }
