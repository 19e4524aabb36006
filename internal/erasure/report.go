package erasure

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
)

// ErrNotErased refuses a report on an account that the operator has not erased.
var ErrNotErased = errors.New("the account has not been erased")

// The values of Node.State.
const (
	Erased  = "erased"
	Erasing = "erasing"
	Down    = "down"
)

// Report is how far an account's erasure has come.
type Report struct {
	DID string `json:"did"`
	// Done is set once its last byte has left every node that is up.
	Done bool `json:"done"`
	// WaitingFor is set while the shard still has rows of it. Nodes is empty until then.
	WaitingFor string `json:"waiting_for,omitempty"`
	// Consumers names those that have yet to ack the account's deletes, while the erasure waits for that.
	Consumers []string `json:"consumers,omitempty"`
	Nodes     []Node   `json:"nodes,omitempty"`
}

// Node is one member's part in a Report. One that is down wipes its disk when it returns.
type Node struct {
	Name       string `json:"name"`
	State      string `json:"state"`
	WaitingFor string `json:"waiting_for,omitempty"`
}

// account is what a shard knows of an erasure.
type account struct {
	Count      uint32
	WaitingFor string
	Consumers  []string
}

func readAccount(v store.View, did string) (account, error) {
	s, err := v.State(did)
	switch {
	case err != nil:
		return account{}, err
	case s.Status != actor.Erased:
		return account{}, ErrNotErased
	case s.Parked():
		return account{WaitingFor: "its purge, which has failed and will be tried again: " + s.Problem}, nil
	case s.NeedsPurge():
		return account{WaitingFor: "its purge"}, nil
	case s.Erasing():
		names, err := changelog.Awaited(v, did)
		if len(names) == 0 {
			return account{WaitingFor: "its removal from the logs, which consumers get half a minute to read"}, err
		}
		return account{WaitingFor: "these consumers to ack its deletes, for up to a day: " + listOf(names), Consumers: names}, err
	}
	return account{Count: s.ErasedAs}, nil
}

// listOf joins names, and only counts those past the first few.
func listOf(names []string) string {
	const most = 20
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", listOf(names[:most]), len(names)-most)
	}
	return strings.Join(names, ", ")
}

// describeNode says what keeps an erasure on this node's disk, or "" if nothing is left.
func (s *Service) describeNode(_ context.Context, e erasure) (waitingFor string, _ error) {
	if status, _ := s.cfg.Cluster.Replicas().Status(uint16(e.Shard)); status.GivenUp { // Its counts are of other erasures.
		return "its data directory to be replaced, since it has writes that `trust-disk` gave up: see `cluster status`", nil
	}
	if !s.holdsRows(e) && pebbledb.ReadWipes(s.cfg.DB).Done[e.Shard] >= e.Count {
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, cache := range s.caches {
			waitingFor = cmp.Or(waitingFor, cache(e.Shard, e.Count))
		}
		return waitingFor, nil
	}
	s.asked.Raise()
	if s.cfg.Cluster.Replicas().Health().DiskLow || s.cramped.Load() {
		return "free space on its disk, and then " + s.waitingFor.Load().(string), nil
	}
	return s.waitingFor.Load().(string), nil
}

// Report asks every node.
func (s *Service) Report(ctx context.Context, did string) (Report, error) {
	c := s.cfg.Cluster
	a, err := s.account.Call(ctx, c.ShardOf(did), did)
	report := Report{DID: did, WaitingFor: a.WaitingFor, Consumers: a.Consumers}
	if err != nil || a.Count == 0 {
		return report, err
	}
	members, err := c.Status(ctx)
	if err != nil {
		return report, err
	}
	answers := s.node.CallNodes(ctx, erasure{c.ShardOf(did), a.Count})
	report.Done = true
	for _, member := range members.Nodes {
		node := Node{Name: member.Name, State: Erasing}
		switch answer, asked := answers[member.Name]; {
		case asked && answer.Err == nil && answer.Resp == "":
			node.State = Erased
		case asked && answer.Err == nil:
			node.WaitingFor = answer.Resp
		case member.Health == nil:
			node.State = Down
		default:
			node.WaitingFor = "its answer"
		}
		report.Done, report.Nodes = report.Done && node.State != Erasing, append(report.Nodes, node)
	}
	return report, ctx.Err()
}
