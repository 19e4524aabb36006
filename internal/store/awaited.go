package store

import (
	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/hosts/priority"
)

// severalCommits that wait for a repair make it much awaited. Stored rows depend on this number.
const severalCommits = 4

// awaitedQueueOf returns the second queue of a repo that has commits waiting for its repair.
// Up to format 3 there was none, so its row may be missing. That only costs the repo its place ahead.
func awaitedQueueOf(s *actor.State) (Queue, bool) {
	if s.Seen <= s.Rev && s.Inbox == 0 {
		return Queue{}, false
	}
	switch q, wanted := QueueOf(s); {
	case !wanted || q != Queue{s.Host, actor.Repair}:
		return Queue{}, false
	case s.Inbox < severalCommits:
		return Queue{s.Host, priority.Awaited}, true
	}
	return Queue{s.Host, priority.MuchAwaited}, true
}

func (w *Writes) moveAwaited(did string, old, now *actor.State) {
	was, had := awaitedQueueOf(old)
	if is, has := awaitedQueueOf(now); was != is {
		w.move(had, w.Shard.queue(was).Str(did), has, w.Shard.queue(is).Str(did))
	}
}

// QueuesJoined returns the queues that a change of its state puts a repo in.
func QueuesJoined(old, now *actor.State) (joined []Queue) {
	for _, queueOf := range [...]func(*actor.State) (Queue, bool){awaitedQueueOf, QueueOf} {
		if is, has := queueOf(now); has {
			if was, had := queueOf(old); !had || was != is {
				joined = append(joined, is)
			}
		}
	}
	return joined
}
