package rpc

import (
	"io"

	"github.com/larkfeed/atmirror/internal/cluster/peer"
)

// MaxUnread is how much of a [Stream] from another node arrives before it is read.
const MaxUnread = peer.MaxUnread

// IsLocal reports whether an open [Stream] comes from this node, and so holds nothing unread.
func IsLocal(body io.ReadCloser) bool {
	_, local := body.(localBody)
	return local
}
