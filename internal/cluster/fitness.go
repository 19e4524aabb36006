package cluster

// A node is unfit while others would do its work better. It keeps its replicas and its votes. But it
// leads, and has duties, only where no fit node can. The controller writes the reason into the layout.

import "time"

const (
	// A flaw must last for unfitAfter to count, and be gone for fitAfter, so that leads do not go to and fro.
	unfitAfter = 2 * time.Second
	fitAfter   = 30 * time.Second
)

// flaw says in a word or two what is wrong with a node that has answered, or returns "".
// Each test must compare it with its peers, so that a flaw which all share moves nothing.
func (p *picture) flaw(id NodeID) string {
	if p.distant(id) {
		return "distant"
	}
	return ""
}

// fitness is the controller's memory of one node. The zero value is ready.
type fitness struct {
	agreed time.Time // when its flaw and the layout's verdict were last the same
}

// judge returns the node's next verdict.
func (f *fitness) judge(verdict, flaw string, now time.Time) string {
	patience := unfitAfter
	if flaw == "" {
		patience = fitAfter
	}
	if flaw == verdict || f.agreed.IsZero() {
		f.agreed = now
	} else if now.Sub(f.agreed) >= patience {
		f.agreed = now
		return flaw
	}
	return verdict
}

func (l *layout) unfit(id NodeID) bool {
	m := l.member(id)
	return m != nil && m.Unfit != ""
}
