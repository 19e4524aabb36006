package scenario

import (
	"fmt"
	"strings"

	"github.com/larkfeed/atmirror/sim/scenario/nodes"
)

// serving is the phase after the verdict, in which the nodes are the user's to stop.
const serving = "serving"

// nodeEnded takes the end of a node that no step caused.
func (r *run) nodeEnded(ended *nodes.Node, err error) {
	r.reporting.Lock()
	phase := r.phase
	r.reporting.Unlock()
	all := r.processes.Nodes()
	var left []string
	for _, n := range all {
		if n.Running() {
			left = append(left, n.URL)
		}
	}
	switch {
	case phase != serving:
		r.abort(err)
	case len(left) == 0:
		r.abort(fmt.Errorf("no node is left: %w", err))
	case 2*len(left) > len(all):
		r.eventf("%s has stopped. The others carry on, at %s", ended, strings.Join(left, " and "))
	default:
		r.eventf("%s has stopped. Without a majority, %s can only report that", ended, strings.Join(left, " and "))
	}
}
