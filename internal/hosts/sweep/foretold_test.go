package sweep

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAFirstListingWaitsWhileItIsForetold(t *testing.T) {
	for _, c := range []struct {
		saved Saved
		waits bool
	}{{Saved{}, true}, {Saved{Began: time.Unix(1, 0), Forced: true}, false}, {Saved{Ranges: []Range{{Cursor: "2", Pages: 1}}, Opened: true}, false}} {
		withShards(t, []Listed{{DID: "3"}}, func(t *testing.T, n *Node, o Owner, ends <-chan map[int]End) {
			until := time.Now().Add(time.Minute)
			o.(*testOwner).outlook = func() Outlook { return Outlook{Hosts: 1, Foretold: time.Now().Before(until)} }
			n.Host(o, "h", c.saved)
			<-ends
			require.Equal(t, c.waits, !time.Now().Before(until))
			require.Less(t, time.Since(until), time.Second)
		})
	}
}
