package engine

import (
	"context"
	"errors"
	"slices"

	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/identity"
)

// residence is hosts.Config.Residence.
func (n *Node) residence(ctx context.Context, did, server string) hosts.Residence {
	doc, err := n.resolver.Resolve(ctx, did, false)
	switch {
	case errors.Is(err, identity.ErrNotFound), err == nil && doc.Gone:
		return hosts.Unknown
	case err != nil:
		return hosts.Unresolved
	case doc.Host == server:
		return hosts.Resident
	}
	past, _, err := n.resolver.Log(ctx, did, false)
	if err != nil {
		return hosts.Unresolved
	} else if slices.ContainsFunc(past, func(doc identity.Doc) bool { return doc.Host == server }) {
		return hosts.Departed
	}
	return hosts.Stranger
}
