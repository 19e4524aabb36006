package server

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/larkfeed/atmirror/httpjson"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/handles"
)

// checkPatience is how long the status page waits for a handle. The lookup goes on, for its next refresh.
const checkPatience = time.Second

func (s *Server) resolveHandle(r *http.Request) (any, error) {
	if !atp.ValidHandle(r.URL.Query().Get("handle")) {
		return nil, httpjson.BadRequest("handle must be like alice.example.com")
	}
	return readRepo(s, r, "handle", func(_ context.Context, did string) (any, error) { return map[string]string{"did": did}, nil })
}

type object = map[string]any

// describeAccount is the protocol's describeRepo. The document has what the mirror holds of it: the handle, the key and the host.
func (s *Server) describeAccount(r *http.Request) (any, error) {
	d, err := readRepo(s, r, "repo", s.node.Describe)
	if err != nil {
		return nil, err
	}
	verified, err := s.accounts.Check(r.Context(), d.DID, d.Handle)
	if err != nil && !errors.Is(err, handles.ErrNoAnswer) {
		return nil, err // That this node could not ask must not count against the handle.
	}
	handle, aliases, keys, services := handles.None, []string{}, []object{}, []object{}
	if verified {
		handle, _ = s.accounts.Normal(d.Handle)
	}
	if d.Handle != "" {
		aliases = append(aliases, "at://"+d.Handle)
	}
	if d.Key != "" {
		keys = append(keys, object{"id": d.DID + "#atproto", "type": "Multikey", "controller": d.DID, "publicKeyMultibase": d.Key})
	}
	if d.Host != "" {
		services = append(services, object{"id": "#atproto_pds", "type": "AtprotoPersonalDataServer", "serviceEndpoint": d.Host})
	}
	return object{
		"did": d.DID, "handle": handle, "handleIsCorrect": verified, "handleCheck": handles.VerdictOf(verified, err),
		"collections": append([]string{}, d.Collections...),
		"didDoc": object{
			"@context": []string{"https://www.w3.org/ns/did/v1", "https://w3id.org/security/multikey/v1"},
			"id":       d.DID, "alsoKnownAs": aliases, "verificationMethod": keys, "service": services,
		},
	}, nil
}

// withAccount answers an operator's read whose {did} may be a handle.
func (s *Server) withAccount(read func(ctx context.Context, did string) (any, error)) httpjson.Handler {
	return func(r *http.Request) (any, error) {
		did, err := s.accounts.ResolveAny(r.Context(), r.PathValue("did"))
		if err != nil {
			return nil, err
		}
		return read(r.Context(), did)
	}
}

func (s *Server) checkHandle(ctx context.Context, did string) (any, error) {
	repo, err := s.node.Repo(ctx, did)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, checkPatience)
	defer cancel()
	return object{"did": did, "handle": repo.Handle, "check": handles.VerdictOf(s.accounts.Check(ctx, did, repo.Handle))}, nil
}
