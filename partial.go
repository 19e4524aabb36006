package atmirror

import "context"

// Partial returns the reasons why a read of many repos that begins now may lack something, or nil.
// It is for reads outside a route, since a route's reply has them in the header Atmirror-Partial.
func (e *Engine) Partial() []string { return e.node.Partial(context.Background()).Names() }
