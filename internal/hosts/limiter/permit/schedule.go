package permit

import (
	"container/heap"

	"github.com/larkfeed/atmirror/internal/hosts/limiter/budget"
)

// schedule is a heap of the accounts that somebody waits for, by when each may next grant.
type schedule []*account

func (s schedule) Len() int           { return len(s) }
func (s schedule) Less(i, j int) bool { return s[i].due < s[j].due }

func (s schedule) Swap(i, j int) {
	s[i], s[j] = s[j], s[i]
	s[i].place, s[j].place = i+1, j+1
}

func (s *schedule) Push(x any) {
	a := x.(*account)
	*s = append(*s, a)
	a.place = len(*s)
}

func (s *schedule) Pop() any {
	last := len(*s) - 1
	a := (*s)[last]
	(*s)[last], *s, a.place = nil, (*s)[:last], 0
	return a
}

func (s *schedule) set(a *account, due budget.Time) {
	if a.due = due; a.place == 0 {
		heap.Push(s, a)
	} else {
		heap.Fix(s, a.place-1)
	}
}

// takeDue removes the accounts that are due.
func (s *schedule) takeDue(now budget.Time) (due []*account) {
	for len(*s) > 0 && (*s)[0].due <= now {
		due = append(due, heap.Pop(s).(*account))
	}
	return due
}
