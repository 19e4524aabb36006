package engine

import "github.com/larkfeed/atmirror/internal/query"

// Views lets a service that is registered with the node add reads of its own.
func (n *Node) Views() *query.Views { return n.views }
