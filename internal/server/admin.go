package server

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/larkfeed/atmirror/httpjson"
	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/feed"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/tap"
)

const (
	// moveTimeout bounds the wait for a drain, which copies a node's whole disk.
	moveTimeout   = 7 * 24 * time.Hour
	maxIdentities = 10_000
)

// adminRoutes explain one repo, and change what the cluster does.
func (s *Server) adminRoutes() {
	s.json("GET /v1/repos/{did}", s.withAccount(s.describeRepo))
	s.json("GET /v1/repos/{did}/handle", s.withAccount(s.checkHandle))
	s.json("POST /v1/repos/{did}/resync", httpjson.WithDID(s.resyncRepo))
	s.json("POST /v1/identities", s.identities)
	s.json("POST /v1/repos/track", withDIDs(s.node.Track))
	s.json("POST /v1/repos/untrack", s.rulingOut(s.node.Untrack))
	s.Mux.Handle("POST /v1/hosts/resync", bodiless(s.resyncHost))

	s.json("GET /v1/collections", func(r *http.Request) (any, error) {
		progress, err := s.node.Progress(r.Context())
		return progress.Kept, err
	})
	s.json("POST /v1/collections", s.setCollections)

	s.Mux.Handle("DELETE /v1/consumers/{name}", bodiless(s.byName(s.node.SettledConsumers, s.node.DropConsumer)))
	s.json("POST /v1/consumers/{name}/resume", s.resumeConsumer)
	s.Mux.Handle("POST /v1/backups", explained(s.saveBackup).Within(moveTimeout))
	s.remedyRoutes()
}

// remedyRoutes get shards that stand still going again. They are served even while a node waits for such shards.
func (s *Server) remedyRoutes() {
	s.json("GET /v1/apps", func(r *http.Request) (any, error) { return s.node.Apps(r.Context()) })
	s.Mux.Handle("DELETE /v1/apps/{name}", bodiless(s.dropApp))
	s.Mux.Handle("DELETE /v1/apps/{name}/{version}", bodiless(s.dropApp))

	c := s.node.Cluster()
	s.json("GET /v1/cluster", func(r *http.Request) (any, error) { return s.node.ClusterStatus(r.Context()) })
	for verb, move := range map[string]func(context.Context, string) error{"drain": c.Release, "resume": c.Resume, "remove": c.Remove} {
		s.Mux.Handle("POST /v1/cluster/"+verb, bodiless(func(r *http.Request) (any, error) {
			return okReply, move(r.Context(), r.URL.Query().Get("node"))
		}).Within(moveTimeout))
	}
	s.Mux.Handle("POST /v1/cluster/raise-version", bodiless(func(r *http.Request) (any, error) { return c.RaiseVersion(r.Context()) }))
	s.Mux.Handle("POST /v1/cluster/recover", s.recoverShards())
	s.json("POST /v1/cluster/trust-disk", func(r *http.Request) (any, error) { return s.node.TrustDisks(r.Context()) })
	s.Mux.HandleFunc("GET "+backupPath, s.backup)
	s.Mux.HandleFunc("POST "+backupPath, s.backup)
}

// resyncRepo and resyncHost refuse what the mirror does not know, or a slip of
// the keyboard would be answered with success.
func (s *Server) resyncRepo(ctx context.Context, did string) (any, error) {
	repo, err := s.node.Repo(ctx, did)
	if err != nil {
		return nil, err
	} else if actor.IsRemoval(repo.Status) {
		return nil, fmt.Errorf("%w: the account is %s, so it is not fetched", query.ErrInvalid, repo.Status)
	}
	return okReply, s.node.Resync(ctx, did)
}

func (s *Server) resyncHost(r *http.Request) (any, error) {
	host, err := s.hostName(r.URL.Query().Get("host"))
	if err != nil {
		return nil, err
	}
	progress, err := s.node.Progress(r.Context(), host)
	if err != nil {
		return nil, err
	}
	if progress.Hosts[host].Known == 0 {
		return nil, httpjson.Errorf(http.StatusNotFound, "HostNotFound", "the mirror knows no repo on %s", host)
	}
	return okReply, s.node.ResyncHost(r.Context(), host)
}

// hostName takes a host's URL, or its bare name.
func (s *Server) hostName(text string) (string, error) {
	host, err := s.node.Hosts().FullName(text)
	if err != nil {
		return "", httpjson.BadRequest("a host is like https://pds.example.com: %v", err)
	}
	return host, nil
}

func (s *Server) setCollections(r *http.Request) (any, error) {
	var body struct {
		Collections []string `json:"collections"`
	}
	if err := httpjson.Read(r, &body); err != nil {
		return nil, err
	}
	return okReply, s.node.SetCollections(r.Context(), body.Collections)
}

// dropApp, like byName, refuses what does not exist.
func (s *Server) dropApp(r *http.Request) (any, error) {
	name, version := r.PathValue("name"), r.PathValue("version")
	if s.node.Recovering() && version == "" { // The apps cannot be listed.
		return okReply, s.node.DropApp(r.Context(), name, engine.AllVersions)
	}
	all, err := s.node.Apps(r.Context())
	if err != nil {
		return nil, err
	}
	for _, a := range all {
		if a.Name == name && version == "" {
			return okReply, s.node.DropApp(r.Context(), name, engine.AllVersions)
		} else if a.Name == name && version == strconv.Itoa(a.Version) {
			return okReply, s.node.DropApp(r.Context(), name, a.Version)
		}
	}
	return nil, httpjson.Errorf(http.StatusNotFound, "NotFound", "there is none named %.80q, or it has no such version", name)
}

// byName acts on the consumer that the path names. The engine takes an
// unknown name for a repeat, but from a person it is a slip, unless the name needs admitting.
func (s *Server) byName(list func(context.Context) ([]engine.Consumer, error), act func(context.Context, string) error) httpjson.Handler {
	return func(r *http.Request) (any, error) {
		name := r.PathValue("name")
		all, err := list(r.Context())
		if err != nil {
			return nil, err
		}
		meant := slices.ContainsFunc(all, func(c engine.Consumer) bool { return c.Name == name })
		if !meant && feed.CheckName(name) == nil {
			if meant, err = s.node.RefusesNewConsumers(r.Context()); err != nil {
				return nil, err
			}
		}
		if !meant {
			return nil, httpjson.Errorf(http.StatusNotFound, "NotFound", "there is none named %.80q", name)
		}
		return okReply, act(r.Context(), name)
	}
}

// resumeConsumer needs the operator's word after a restore or a recovery, since the mirror cannot name what the consumer
// got in a time that it has lost, nor tell whether there was one. The shards refuse Tap's whatever the word.
func (s *Server) resumeConsumer(r *http.Request) (any, error) {
	return s.byName(s.node.Consumers, func(ctx context.Context, name string) error {
		if r.URL.Query().Get("nothing_lost") != "true" && name != tap.Consumer {
			if lost, err := s.node.MayHoldLostWrites(ctx, name); err != nil {
				return err
			} else if lost {
				return httpjson.Errorf(http.StatusConflict, "Restored", "the consumer may hold records that the mirror has lost, and whose deletes it will never send; "+
					"empty what was built from it and drop it, or, if it was sent nothing after the backup or copy was made, add --nothing-lost (over HTTP, nothing_lost=true)")
			}
		}
		return s.node.ResumeConsumer(ctx, name)
	})(r)
}

// bodiless is explained for an order that takes no body. It reads any that was sent, since until
// then net/http does not notice a caller who hangs up, and the order could be given long after.
func bodiless(fn httpjson.Handler) httpjson.Handler {
	return explained(func(r *http.Request) (any, error) {
		if _, err := io.Copy(io.Discard, r.Body); err != nil {
			return nil, httpjson.BadRequest("the request's body: %v", err)
		}
		for name, values := range r.URL.Query() {
			if len(values) > 1 {
				return nil, httpjson.BadRequest("an order takes one %.40q, not %d: make a request for each", name, len(values))
			}
		}
		return fn(r)
	})
}

type didList struct {
	DIDs []string `json:"dids"`
}

func (s *Server) identities(r *http.Request) (any, error) {
	var body didList
	if err := httpjson.Read(r, &body); err != nil {
		return nil, err
	}
	if len(body.DIDs) > maxIdentities {
		return nil, httpjson.BadRequest("ask for at most %d identities at once", maxIdentities)
	}
	all, err := s.node.Identities(r.Context(), body.DIDs)
	known := slices.DeleteFunc(all, func(id query.Identity) bool { return id.DID == "" })
	return map[string]any{"identities": known}, err
}

func withDIDs(fn func(context.Context, []string) error) httpjson.Handler {
	return func(r *http.Request) (any, error) {
		var body didList
		if err := httpjson.Read(r, &body); err != nil {
			return nil, err
		} else if body.DIDs == nil {
			return nil, httpjson.BadRequest(`name the accounts like {"dids": ["did:plc:..."]}`)
		}
		return okReply, fn(r.Context(), body.DIDs)
	}
}
