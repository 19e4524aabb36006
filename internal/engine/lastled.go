package engine

import (
	"time"

	"github.com/larkfeed/atmirror/internal/store"
)

// lastLed is [cluster.Config.LastLed]. Each leader writes its clock to the header.
func (n *Node) lastLed() time.Time {
	h, _ := store.View{Reader: n.db}.Header() // One that cannot be read shows nothing.
	return h.Clock.Std()
}
