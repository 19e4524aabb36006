// Package sched shares a node's cores, disk and links. There are three kinds of work:
//
//	Control     Raft, the log's writer, pings and the stream's reader. They never call this package, and find a core free.
//	Live        Commits and their delivery. They run on one pool, oldest first, which is smaller than the node.
//	All else    has a [Class], and gets what those two leave. Each class has a floor, so its work always ends.
//
// Go has no priorities, a disk's queue has none, and a log is in order. So live work is protected by never letting much
// stand in front of it: a millisecond of a core that was idle (cores.go), two megabytes on their way to the disk (disk.go),
// and a few entries in the log (log.go). The link, whose queues are out of sight, is steered by the age of the stream (link.go).
//
// Work of a class has a context from [Scheduler.For], and calls [Step] at least once a millisecond, with no shared lock held.
// A nil Scheduler holds nothing back.
package sched

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// Class is a kind of work that is not live.
type Class uint8

// The classes, most urgent first.
const (
	Read    Class = iota // a client waits for it
	Repair               // a repo's commits wait for it
	Rebuild              // snapshots, and backups
	Merge                // merges and compactions
	Keys                 // what first loads wait for: the directory's export, and the first reading of a list
	Load                 // first loads, with their downloads
	List                 // other listings
	Upkeep               // the scrub, the eraser, scans and migrations
	classes
)

func (c Class) String() string {
	return [classes]string{"read", "repair", "rebuild", "merge", "keys", "load", "list", "upkeep"}[c]
}

// shares has each class's weight, by which they divide the idle cores, and its floor, as a part of all cores.
// The floors add up to a quarter, which is all that a node loses while it catches up.
var shares = [classes]struct{ weight, floor float64 }{
	Read: {16, 24.0 / 256}, Repair: {16, 8.0 / 256}, Rebuild: {8, 6.0 / 256}, Merge: {8, 18.0 / 256},
	Keys: {16, 3.0 / 256}, Load: {4, 3.0 / 256}, List: {1, 1.0 / 256}, Upkeep: {1, 1.0 / 256},
}

// Requests keep the cores busy by themselves, answered or refused, so a flood would starve the reads that have been
// admitted. Unless commits are late, their floor is therefore timelyReads.
const timelyReads = 1.0 / 2

// Scheduler admits one node's work.
type Scheduler struct {
	cores  *cores
	link   *link
	disk   budget
	log    budget
	places *places
	pause  atomic.Pointer[pause]

	flushesLag atomic.Bool
}

// New returns a scheduler for this process's cores.
func New() *Scheduler { return newScheduler(newGoRuntime()) }

func newScheduler(p probe) *Scheduler {
	s := &Scheduler{link: newLink(), places: newPlaces(p.cores())}
	s.cores = newCores(p, s.link.flowing)
	s.disk.size, s.log.size = s.diskRoom, s.window
	return s
}

// task is one piece of work, which may have several goroutines.
type task struct {
	*Scheduler
	class Class
	began time.Time
	// hurried ends once the task has become a repair.
	hurried context.Context
	hurry   func()

	youth atomic.Int64 // that its steps have brought it
	until atomic.Int64 // the end of its latest step, since began; 0 once that has been paid for
	idled atomic.Int64 // how long it has waited since that began
}

type taskKey struct{}

func taskOf(ctx context.Context) *task {
	t, _ := ctx.Value(taskKey{}).(*task)
	return t
}

// For returns a context for one piece of work. Within a class, the oldest goes first.
// A part of other work is as old as that, and is hurried with it.
func (s *Scheduler) For(ctx context.Context, c Class) context.Context {
	if s == nil {
		return ctx
	}
	t := &task{Scheduler: s, class: c, began: time.Now(), hurried: context.Background()}
	if whole := taskOf(ctx); whole != nil {
		t.began, t.hurried = whole.began, whole.hurried
	}
	t.hurried, t.hurry = context.WithCancel(t.hurried)
	return context.WithValue(ctx, taskKey{}, t)
}

// Hurry makes the work of a context a repair, since commits have come to wait for it.
func Hurry(ctx context.Context) {
	if t := taskOf(ctx); t != nil {
		t.hurry()
	}
}

func (t *task) classNow() Class {
	if t.hurried.Err() != nil {
		return min(t.class, Repair)
	}
	return t.class
}

// await calls wait with the task's class, and again if that changes meanwhile.
func (t *task) await(ctx context.Context, wait func(context.Context, Class) error) error {
	defer Idled(ctx, time.Now())
	if c := t.classNow(); c > Repair {
		patient, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(t.hurried, cancel)()
		if err := wait(patient, c); err == nil || ctx.Err() != nil {
			return err
		}
	}
	return wait(ctx, t.classNow())
}

// Run waits for a core, and calls work with a context from For. Work may block.
func (s *Scheduler) Run(ctx context.Context, c Class, work func(context.Context) error) error {
	ctx = s.For(ctx, c)
	return Do(ctx, func() error { return work(ctx) })
}

// Do is Run for work that has its context.
func Do(ctx context.Context, work func() error) error {
	if err := Step(ctx); err != nil {
		return err
	}
	defer Done(ctx)
	return work()
}

// Step waits until the work may use a core for another millisecond. Calls within that time cost next to nothing.
// Its class pays for the time until the next Step or [Done], so tell [Idled] of a wait which is not this package's.
// With a context that is not from For, it only reports whether that has ended.
func Step(ctx context.Context) error {
	if t := taskOf(ctx); t != nil {
		return t.step(ctx, nil)
	}
	return ctx.Err()
}

// step also waits while held, if that is not nil, unless the task is hurried.
func (t *task) step(ctx context.Context, held func() bool) error {
	if err := ctx.Err(); err != nil || time.Since(t.began) < time.Duration(t.until.Load()) && (held == nil || !held()) {
		return err
	}
	if err := t.cores.take(ctx, t, held, t.endStep()); err != nil {
		return err
	}
	t.idled.Store(0)
	t.until.Store(int64(time.Since(t.began) + stepTime))
	return nil
}

// endStep returns how much longer the step has taken than was paid as it began, which may be less than nothing.
func (t *task) endStep() time.Duration {
	until := time.Duration(t.until.Swap(0))
	if until == 0 {
		return 0
	}
	took := time.Since(t.began) - (until - stepTime) - time.Duration(t.idled.Load())
	return min(max(took, 0), longestStep) - stepTime
}

// Idled leaves a wait, which began at a time and has just ended, out of the price of a step.
func Idled(ctx context.Context, began time.Time) {
	if t := taskOf(ctx); t != nil {
		t.idled.Add(int64(time.Since(began)))
	}
}

// Done ends a step, and passes its core on.
func Done(ctx context.Context) {
	if t := taskOf(ctx); t != nil {
		t.cores.give(t.classNow(), t.endStep())
	}
}

// stepRecords take well under a millisecond.
const stepRecords = 64

// StepAt is Step for the nth turn of a loop over records.
func StepAt(ctx context.Context, n int) error {
	if n%stepRecords != 0 {
		return nil
	}
	return Step(ctx)
}

// stepChores take about a millisecond, on all replicas together.
const stepChores = 32

// Chore comes before the nth of many small chores. They may run on the pool, so it pays by their number, and not by time.
// Each step joins the back of the queue, or a long page would hold up its whole class.
func Chore(ctx context.Context, n int) {
	if t := taskOf(ctx); t != nil && n%stepChores == 0 {
		_ = t.cores.take(ctx, &task{class: t.classNow(), began: time.Now(), hurried: t.hurried}, nil, 0) // The chores go on if ctx ends.
	}
}

func hold(ctx context.Context, s *semaphore.Weighted, n int64) (release func(), err error) {
	if err := s.Acquire(ctx, n); err != nil {
		return nil, err
	}
	return sync.OnceFunc(func() { s.Release(n) }), nil
}

// State is what the status shows of a scheduler.
type State struct {
	// LateSeconds is the most that 99 goroutines in 100 have just waited for a core.
	LateSeconds float64 `json:"late_s"`
	// Share is how many cores may be busy before work that is not live waits. It is 0 while no commits come.
	Share float64 `json:"share_cores"`
	// Used is how many such work has just had.
	Used float64 `json:"used_cores"`
	// Overloaded is set while such work waits, and no core has been idle for a second.
	Overloaded bool `json:"overloaded,omitempty"`
}

// State is as of a moment ago.
func (s *Scheduler) State() State { return s.cores.state() }

// Yielding is how many cores the classes have just had beyond their floors. More live work would get those.
func (s *Scheduler) Yielding() float64 {
	if s == nil {
		return 0
	}
	return s.cores.yielding()
}

// Waiting is the share of the last moments in which some class has waited for a core.
func (s *Scheduler) Waiting() float64 {
	if s == nil {
		return 0
	}
	return s.cores.waitingShare()
}

type pause struct {
	why string
	at  time.Time
}

func (s *Scheduler) notePause(why string) {
	if p := s.pause.Load(); p == nil || p.why != why || time.Since(p.at) > lookEvery {
		s.pause.Store(&pause{why, time.Now()})
	}
}

// Paused says why loads have had to wait in the last second, or returns "".
func (s *Scheduler) Paused() string {
	if p := s.pause.Load(); p != nil && time.Since(p.at) <= time.Second {
		return p.why
	} else if s.State().Overloaded {
		return "the cores are busy"
	}
	return ""
}
