package lake

import (
	"context"
	"errors"
	"time"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// headStart is how long the node whose turn it is may take to answer, before the others are asked.
const headStart = time.Second

// answering returns the first node that answers, or else the one whose turn it is. Each silent one would cost twenty seconds.
func (w *writer) answering(ctx context.Context, turn string) string {
	if len(w.Nodes) < 2 {
		return turn
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan string, len(w.Nodes))
	for _, node := range w.Nodes {
		go func() {
			if node != turn && !syncx.Sleep(ctx, headStart) {
				answers <- ""
			} else if _, err := w.follower.Feed.Partial(ctx, node); err != nil && (node != turn || errors.Is(err, context.DeadlineExceeded)) {
				answers <- ""
			} else {
				answers <- node // A refusal by the one whose turn it is may need a person.
			}
		}()
	}
	for range w.Nodes {
		if node := <-answers; node != "" {
			return node
		}
	}
	return turn
}
