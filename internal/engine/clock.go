package engine

import (
	"context"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/clock"
	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// watchClock has the trusted servers give the date, unless two have done so to this node
// lately, and logs when the machine's clock goes wrong.
func (n *Node) watchClock() {
	const tick, whileWrong, whileRight = 2 * time.Second, time.Minute, time.Hour
	wall := &n.env.Wall
	var asked time.Time
	n.env.AskingDate.Store(true)
	for wasWrong := false; syncx.Sleep(n.ctx, tick); {
		skew := wall.Skew()
		wrong := skew.Abs() > clock.Tolerance
		if wrong && !wasWrong {
			n.cfg.Logger.Warn("this machine's clock differs from the relay's and the directory's", "ahead_by", skew.Round(time.Second))
		}
		wasWrong = wrong
		every := whileRight
		if wrong || time.Since(wall.Heard()) > whileRight {
			every = whileWrong
		}
		if time.Since(wall.Seconded()) > every && time.Since(asked) > every {
			asked = time.Now()
			n.askDate()
		}
		wall.Canvassing.Store(false)
		n.env.AskingDate.Store(false)
	}
}

// askDate asks the directory and each relay, and waits a moment for two to give the date. Commits may be waiting for it.
// It wants only a reply's headers, which the hosts service passes on. Any status will do.
func (n *Node) askDate() {
	const moment, patience = 2 * time.Second, 30 * time.Second
	servers := []string{strings.TrimSuffix(n.cfg.PLC, "/")}
	for _, src := range n.env.Sources {
		servers = append(servers, src.Origin)
	}
	began := time.Now()
	for _, server := range servers {
		n.wg.Go(func() {
			ctx, cancel := context.WithTimeout(n.ctx, patience)
			defer cancel()
			if resp, err := n.hosts.Get(ctx, server+"/_health", hosts.Repair); err == nil {
				resp.Body.Close()
			}
		})
	}
	for time.Since(began) < moment && n.env.Wall.Seconded().Before(began) && syncx.Sleep(n.ctx, moment/20) {
	}
}
