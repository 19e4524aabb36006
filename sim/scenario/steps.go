package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/check"
)

// Step is one thing that the runner does or waits for. Steps run one after
// another, beside the network's own traffic and faults.
type Step struct {
	Do    string       `toml:"do"`
	At    sim.Duration `toml:"at"`    // not before this long after the traffic began
	After sim.Duration `toml:"after"` // not before this long after the previous step ended
	For   sim.Duration `toml:"for"`   // until a fault is undone; zero leaves a node down
	// Measure, if set, begins the names of figures for the step's own time.
	Measure string `toml:"measure"`

	Node      string       `toml:"node"`      // a number, "all", "any", "majority", or by default the one that feeds the timing consumer
	Zone      string       `toml:"zone"`      // in place of Node: all of a zone's nodes
	Env       []string     `toml:"env"`       // for the node's next life
	Cold      bool         `toml:"cold"`      // drop the node's files from the page cache before it starts
	Padding   []string     `toml:"padding"`   // for pad: the flags of internal/store/pad
	Empty     bool         `toml:"empty"`     // for crash: wipe the disk first
	By        sim.Duration `toml:"by"`        // for skew
	Relay     string       `toml:"relay"`     // "spare" starts nodes on the other relay from now on
	Direction string       `toml:"direction"` // of a partition: "in", "out", or by default both

	Detail   check.Detail `toml:"detail"`   // for follow
	Count    int          `toml:"count"`    // for follow: how many consumers; for time-repairs: how many times; default 1. For lookups: how many nodes; default all
	Starting bool         `toml:"starting"` // for lookups: the nodes are starting, so a failed request only lowers the rate
	Repo     string       `toml:"repo"`     // for converge: "big"
	Name     string       `toml:"name"`     // for await-fault and end-fault
	Fault    *sim.Fault   `toml:"fault"`    // for inject and time-repairs
	Choices  []Step       `toml:"choices"`  // for chaos
	Gap      sim.Duration `toml:"gap"`      // for chaos and time-repairs: the mean time between faults

	Times  float64       `toml:"times"`  // for overload and catch-up: the rate to offer, as a multiple of the best that the nodes have applied. For limit-memory: data over memory. For slow: the share of its CPU that is left
	Demand *check.Demand `toml:"demand"` // for read
}

// action carries out one kind of step.
type action func(*run, context.Context, Step) error

// actions are the steps that harm no node. nodeFaults has the others, and chaos draws from both.
var actions = map[string]action{
	"play":           (*run).play,
	"await-traffic":  (*run).awaitTraffic,
	"await-ready":    (*run).awaitReady,
	"await-balanced": (*run).awaitBalanced,
	"await-fault":    (*run).awaitFault,
	"await-loaded":   (*run).awaitLoaded,
	"await-rest":     (*run).awaitRest,
	"limit-memory":   (*run).limitMemory,
	"wait":           (*run).wait,
	"overload":       (*run).overload,
	"catch-up":       (*run).catchUp,
	"time-repairs":   (*run).timeRepairs,
	"end-fault":      func(r *run, _ context.Context, s Step) error { return r.net.End(s.Name) },
	"stop-traffic":   (*run).stopTraffic,
	"converge":       (*run).converge,
	"follow":         (*run).followMore,
	"lookups":        (*run).lookups,
	"read":           (*run).read,
	"upgrade":        (*run).install,
	"roll-back":      (*run).install,
	"raise-version":  (*run).raiseVersion,
	"raise-too-soon": (*run).raiseTooSoon,
	"trust-disk":     (*run).trustDisks,
	"inject":         func(r *run, _ context.Context, s Step) error { return r.net.Inject(*s.Fault) },
}

func (s Step) validate(c Cluster) error {
	_, harmless := actions[s.Do]
	_, harmful := nodeFaults[s.Do]
	node, err := strconv.Atoi(s.Node)
	switch {
	case !harmless && !harmful && s.Do != "chaos":
		known := slices.Concat(slices.Collect(maps.Keys(actions)), slices.Collect(maps.Keys(nodeFaults)), []string{"chaos"})
		slices.Sort(known)
		return fmt.Errorf("do is %q, want one of %s", s.Do, strings.Join(known, ", "))
	case min(s.At, s.After, s.For, s.Gap) < 0:
		return errors.New("no time may be negative")
	case (err != nil || node < 0) && !slices.Contains([]string{"", "all", "any", "majority"}, s.Node):
		return fmt.Errorf(`node is %q, want a number, "all", "any" or "majority"`, s.Node)
	case s.Zone != "" && (s.Node != "" || len(s.Zone) != 1 || int(s.Zone[0]-'a') >= c.Zones):
		return fmt.Errorf(`zone is %q, want one of the first %d letters, and no node`, s.Zone, c.Zones)
	case !slices.Contains([]string{"", "in", "out"}, s.Direction):
		return fmt.Errorf("direction is %q, want in or out, or none for both", s.Direction)
	case s.Relay != "" && s.Relay != "spare", s.Repo != "" && s.Repo != "big":
		return errors.New(`relay can only be "spare", and repo only "big"`)
	case s.Do == "inject" && s.Fault == nil:
		return errors.New(`inject needs a fault, such as fault = { kind = "drop" }`)
	case s.Do == "time-repairs" && (s.Fault == nil || s.Measure == ""):
		return errors.New(`time-repairs needs a fault and a name, such as fault = { kind = "gap" }, measure = "gap"`)
	case (s.Do == "overload" || s.Do == "catch-up") && (!(s.Times > 0) || s.Measure == ""):
		return fmt.Errorf(`%s needs a multiple of the best rate and a name, such as times = 1.5, measure = "over"`, s.Do)
	case s.Do == "limit-memory" && !(s.Times > 0):
		return errors.New("limit-memory needs the ratio of data to memory, such as times = 4")
	case s.Do == "slow" && !(s.Times >= 0.01 && s.Times <= 1):
		return errors.New("slow needs the share of its CPU that the node keeps, such as times = 0.33")
	case s.Do == "follow" && !slices.Contains([]check.Detail{check.Heads, check.Ops, check.Full}, s.Detail):
		return fmt.Errorf("detail is %q, want heads, ops or full", s.Detail)
	case (s.Do == "partition" || s.Do == "cut-link") && !c.Proxies:
		return errors.New("a partition needs proxies = true under [cluster]")
	case s.Do == "crash" && len(s.Env) == 0:
		return errors.New("crash needs the env that makes the node end")
	case s.For == 0 && slices.Contains([]string{"pause", "partition", "lookups", "read", "chaos", "wait", "await-rest"}, s.Do):
		return fmt.Errorf(`%s needs a length, such as for = "5s"`, s.Do)
	case s.Do == "skew" && s.By.D().Abs() < minSkew:
		return fmt.Errorf(`skew needs an amount of %s or more either way, such as by = "-2m"`, minSkew)
	case s.Do == "read":
		return s.Demand.Validate()
	case s.Do == "chaos" && len(s.Choices) == 0:
		return errors.New("chaos needs choices")
	}
	for i, choice := range s.Choices {
		if err := choice.validate(c); err != nil {
			return fmt.Errorf("choices[%d]: %w", i, err)
		}
	}
	return nil
}

func anyStep(steps []Step, do string) bool {
	return slices.ContainsFunc(steps, func(s Step) bool { return s.Do == do || anyStep(s.Choices, do) })
}

// steps runs the scenario's steps, and returns when they and the traffic have ended.
func (r *run) steps(ctx context.Context) error {
	steps := r.Steps
	if !anyStep(steps, "play") {
		steps = slices.Concat([]Step{{Do: "play"}}, steps)
	}
	for _, s := range slices.Concat(steps, []Step{{Do: "await-traffic"}}) {
		if !syncx.Sleep(ctx, max(s.After.D(), time.Until(r.traffic.From.Add(s.At.D())))) {
			return context.Cause(ctx)
		}
		do := r.do
		if s.Measure != "" {
			do = r.measure
		}
		if err := do(ctx, s); err != nil {
			return fmt.Errorf("step %s: %w", s.Do, err)
		}
	}
	if r.liftLimit != nil {
		return r.liftLimit()
	}
	return nil
}

func (r *run) do(ctx context.Context, s Step) error {
	switch act := actions[s.Do]; {
	case s.Do == "chaos":
		return r.chaos(ctx, s)
	case act == nil:
		return r.harm(ctx, s)
	case s.Do == "inject":
		r.eventf("inject %s", s.Fault.Kind)
		return act(r, ctx, s)
	default:
		r.eventf("%s", s.Do)
		return act(r, ctx, s)
	}
}

func (r *run) play(ctx context.Context, _ Step) error {
	if r.played != nil {
		return errors.New("the traffic has been played already")
	}
	r.played = make(chan struct{})
	r.traffic.From = time.Now()
	r.traffic.To = r.traffic.From
	for _, phase := range r.Network.Traffic {
		r.traffic.To = r.traffic.To.Add(phase.For.D())
	}
	r.meter.markMemory(r.processes)
	ctx, r.stopPlaying = context.WithCancel(ctx)
	go func() {
		defer close(r.played)
		if err := r.net.Play(ctx); err != nil && ctx.Err() == nil {
			r.abort(fmt.Errorf("the simulator failed: %w", err))
		}
	}()
	return nil
}

// followMore starts further consumers, each of which is judged like the first two.
func (r *run) followMore(ctx context.Context, s Step) error {
	for range max(s.Count, 1) {
		r.follow(ctx, r.newLedger("more-"+strconv.Itoa(len(r.ledgers)), s.Detail), r.Check.Parts)
	}
	return nil
}

func (r *run) awaitTraffic(ctx context.Context, _ Step) error {
	if r.played == nil {
		return errors.New("no play step came before")
	}
	<-r.played
	return context.Cause(ctx)
}

// stopTraffic ends the traffic early, and with it the network's faults that are still to come.
func (r *run) stopTraffic(ctx context.Context, s Step) error {
	if r.played != nil && time.Now().Before(r.traffic.To) {
		r.traffic.To = time.Now()
		r.stopPlaying()
	}
	if err := r.awaitTraffic(ctx, s); err != nil {
		return err
	}
	// Or the truth could change after the mirror has matched it.
	return r.await(ctx, startPatience, func() error {
		if n := r.net.DelayedSteps(); n > 0 {
			return fmt.Errorf("%d of the network's faults are not undone", n)
		}
		return nil
	})
}

// chaos deals out its choices in a seeded order, one at a time, each with a
// length between half and one and a half times its own. Every choice comes once
// before any comes again, and at least once however long that takes.
func (r *run) chaos(ctx context.Context, s Step) error {
	around := func(d sim.Duration) sim.Duration { return sim.Duration(float64(d) * (0.5 + r.rng.Float64())) }
	var deck []int
	end := time.Now().Add(s.For.D())
	for dealt := 0; dealt < len(s.Choices) || time.Now().Before(end); dealt, deck = dealt+1, deck[1:] {
		if len(deck) == 0 {
			deck = r.rng.Perm(len(s.Choices))
		}
		choice := s.Choices[deck[0]]
		choice.For, choice.Node = around(choice.For), cmp.Or(choice.Node, "any")
		if !syncx.Sleep(ctx, around(s.Gap).D()) {
			return context.Cause(ctx)
		}
		err := r.do(ctx, choice)
		if err == nil {
			err = r.allReady(ctx)
		}
		// Three replicas survive one lost disk at a time, and nothing promises more.
		if err == nil && (choice.Empty || slices.Contains([]string{"wipe", "old-disk", "join"}, choice.Do)) {
			err = r.awaitBalanced(ctx, choice)
			r.upsets.Nodes[len(r.upsets.Nodes)-1].To = time.Now().Add(r.Check.Settle.D())
		}
		if err != nil {
			return fmt.Errorf("%s: %w", choice.Do, err)
		}
	}
	return nil
}
