package dispatch

import "github.com/larkfeed/atmirror/internal/hosts/priority"

// lane is a queue's place in one class of rows. A queue of repairs has three, and any other has one.
type lane struct {
	rows    priority.Class
	cursors []rowCursor // read in turn, from the front
	next    []item
}

// repairRows are the lanes of a host's repairs, the least urgent first. The first has every repo of the other two.
var repairRows = []priority.Class{priority.Repair, priority.Awaited, priority.MuchAwaited}

// laneTurns gives half of the repairs to the most urgent lane, and a quarter to each other.
var laneTurns = [...]int{2, 1, 2, 0}

func lanesOf(class priority.Class) (lanes []lane) {
	if class != priority.Repair {
		return []lane{{rows: class}}
	}
	for _, rows := range repairRows {
		lanes = append(lanes, lane{rows: rows})
	}
	return lanes
}

// laneInTurn returns the lane that the next job comes from, or nil if all are empty. An empty lane's turn goes to the most urgent.
func (q *queue) laneInTurn() *lane {
	for _, i := range [...]int{laneTurns[q.turns%len(laneTurns)], 2, 1, 0} {
		if i < len(q.lanes) && len(q.lanes[i].next)+len(q.lanes[i].cursors) > 0 {
			return &q.lanes[i]
		}
	}
	return nil
}
