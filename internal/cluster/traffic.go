package cluster

import (
	"context"
	"net"
	"sync"
	"sync/atomic"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// traffic counts the bytes, both ways, of the connections that this node opens. So the nodes' counts add up to the cluster's.
type traffic struct {
	unsorted  sync.Map // address to *atomic.Int64
	crossZone atomic.Int64
}

func (c *Cluster) dialCounting(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := c.cfg.Dial(ctx, addr)
	if err != nil || c.cfg.Zone == "" {
		return conn, err
	}
	return countedConn{conn, syncx.LoadOrNew[atomic.Int64](&c.traffic.unsorted, addr)}, nil
}

// CrossZoneBytes counts those bytes since the start, with nodes in other zones.
func (c *Cluster) CrossZoneBytes() int64 {
	for _, m := range c.view.Load().Nodes {
		if count, dialled := c.traffic.unsorted.Load(m.Addr); dialled {
			if n := count.(*atomic.Int64).Swap(0); m.Zone != "" && m.Zone != c.cfg.Zone {
				c.traffic.crossZone.Add(n)
			}
		}
	}
	return c.traffic.crossZone.Load()
}

type countedConn struct {
	net.Conn
	bytes *atomic.Int64
}

func (c countedConn) Read(p []byte) (int, error)  { return c.count(c.Conn.Read(p)) }
func (c countedConn) Write(p []byte) (int, error) { return c.count(c.Conn.Write(p)) }

func (c countedConn) count(n int, err error) (int, error) {
	c.bytes.Add(int64(n))
	return n, err
}
