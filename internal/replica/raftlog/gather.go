package raftlog

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// ledPauses is how many pauses a follower's answer takes, beside its sync: the leader's lane, its own log, and its own lane.
const ledPauses = 3

// AppendLed is Append for a leader that must also hear from a follower, and so loses nothing by a short wait.
// All nodes close their entries at the same moments, so the node's own then share a sync with those that it follows.
func (g *Group) AppendLed(hard HardState, entries []*pb.Entry, done func()) {
	g.log.enqueue(write{group: g, hard: hard, entries: entries, led: true, done: done})
}

// gather lets other groups' writes join a few small ones.
func (l *Log) gather() {
	l.mu.Lock()
	latest := l.queued.Add(ledPauses * l.opts.Pause)
	l.mu.Unlock()
	if l.backlog.Load() >= bufferBytes || time.Until(latest) <= 0 {
		return
	}
	select {
	case <-l.hurry:
	case <-time.After(time.Until(latest)):
		return
	}
	l.mu.Lock()
	needed := l.needed
	l.mu.Unlock()
	time.Sleep(min(l.opts.Pause-time.Since(needed), time.Until(latest)))
}
