// Package permit shares each host's budget among the nodes of a cluster.
//
// A Desk, at the leader of the shard that a host hashes to, keeps the budget
// and everyone's demand for it. A Broker on each node tells the desks how many
// requests are waiting and how earlier ones fared, and is given permits back.
// It sends one message to each node about every 10 ms at most, however many
// hosts and requests that covers. Demand is sent as totals and only when it
// changes; if a message may be lost the desk names a new session, and all is sent again.
//
// Two owners must never spend one allowance. A permit is void LeaseTime after
// the start of the last check that its desk still led, and a new desk waits
// that long before it grants. Only durations travel, each counted from a moment
// that errs on the safe side, so clocks need agree only in speed.
// A request can outlast both its permit and its desk, at a host that has stalled.
// So a broker also says how many such requests it still waits for.
package permit

import (
	"time"

	"github.com/larkfeed/atmirror/internal/hosts/limiter/budget"
	"github.com/larkfeed/atmirror/internal/hosts/priority"
)

const (
	// LeaseTime is the longest life of a permit.
	LeaseTime = time.Second
	// A broker sends no more often than minPoll, and while anything waits no
	// less often than maxPoll.
	minPoll = 10 * time.Millisecond
	maxPoll = 100 * time.Millisecond
	// While it only has requests under way, it sends this often to keep its session.
	keepAlive = sessionTime / 3
	// A broker speaks of a request this long after it asked for the permit, which
	// is before the desk gives up on the report.
	overdueAfter = 2 * time.Second
)

// Urgent requests fill a host's window in one lane, and the rest in the other.
const numLanes = 2

func laneOf(class priority.Class) int { return min(int(class), numLanes-1) }

// Request goes from a broker to one desk.
type Request struct {
	_ struct{} `cbor:",toarray"`

	Node, Seq uint64
	Wants     []Want
}

// Want is the news about one route of one host.
type Want struct {
	_ struct{} `cbor:",toarray"`

	Host    string
	Route   budget.Route
	Waiting [priority.NumClasses]int
	// Unanswered is how many of the node's requests are overdue.
	Unanswered int
	Reports    []budget.Report
	Load       Load `cbor:"-"`
}

// Reply answers a Request.
type Reply struct {
	_ struct{} `cbor:",toarray"`

	Node    uint64 // where the desk is
	Session uint64
	Valid   time.Duration // the permits' life, from when the Request was sent
	Wait    time.Duration // nothing more is likely to be granted before this
	Grants  []Grant
}

// Grant is a batch of permits or, if N is zero, word that the host is down.
type Grant struct {
	_ struct{} `cbor:",toarray"`

	Host          string
	Route         budget.Route
	Class         priority.Class
	Ticket        budget.Ticket
	N             int
	Backlog       time.Duration // the least time that the host's first load still needs
	Nodes         int           // always zero
	Health        budget.Health
	Down          time.Duration // with no permits: for how long to stay away
	Partly        bool          // with Down: the host answers on other routes
	CountIsShared bool          // see [budget.Host.CountIsShared]
	Terms         budget.Terms  `cbor:"-"` // of the last permit
}
