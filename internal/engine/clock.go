package engine

import (
	"context"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/clock"
	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// watchClock has the directory give the date, if no reply to this node has done so
// lately, and logs when the machine's clock goes wrong.
func (n *Node) watchClock() {
	const tick, whileWrong, whileRight = 2 * time.Second, time.Minute, time.Hour
	wall := &n.env.Wall
	var asked time.Time
	for wasWrong := false; syncx.Sleep(n.ctx, tick); {
		skew := wall.Skew()
		wrong := skew.Abs() > clock.Tolerance
		if wrong && !wasWrong {
			n.cfg.Logger.Warn("this machine's clock differs from the relay's and the directory's", "ahead_by", skew.Round(time.Second))
		}
		wasWrong = wrong
		if age := time.Since(wall.Heard()); (age > whileRight || wrong && age > whileWrong) && time.Since(asked) > whileWrong {
			asked = time.Now()
			n.askDate()
		}
	}
}

// askDate wants only a reply's headers, which the hosts service passes on. Any status will do.
func (n *Node) askDate() {
	ctx, cancel := context.WithTimeout(n.ctx, 30*time.Second)
	defer cancel()
	if resp, err := n.hosts.Get(ctx, strings.TrimSuffix(n.cfg.PLC, "/")+"/_health", hosts.Repair); err == nil {
		resp.Body.Close()
	}
}
