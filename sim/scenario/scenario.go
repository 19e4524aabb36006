package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/larkfeed/atmirror/scenarios"
	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/check"
)

const (
	// defaultConverge is the mirror's promise: every repo matches its host within ten minutes.
	defaultConverge = 10 * time.Minute
	// defaultSettle is how long after a fault's end commits still count as the fault's.
	defaultSettle = 10 * time.Second
	// maxExtends bounds a chain of files, and so ends a loop of them.
	maxExtends = 8
)

// Scenario is a scenario file. docs/internals/scenarios.md describes every key.
type Scenario struct {
	Name string `toml:"-"`
	// Extends names a file, relative to this one, whose settings this one changes.
	// A list given here replaces that file's list.
	Extends string `toml:"extends"`
	Seed    uint64 `toml:"seed"` // of the network, the steps and the readers

	Cluster Cluster    `toml:"cluster"`
	Network sim.Config `toml:"network"`
	Check   Check      `toml:"check"`
	Steps   []Step     `toml:"steps"`

	Limits
	Speed Limits `toml:"speed"` // those that a slow or busy machine may miss
}

// Cluster describes the nodes.
type Cluster struct {
	App        string   `toml:"app"` // "larkfeed" or "atmirror"
	Nodes      int      `toml:"nodes"`
	Zones      int      `toml:"zones"`  // node i is in the zone with the letter i mod Zones, from "a"
	Shards     int      `toml:"shards"` // 0 leaves the mirror's default
	Cores      int      `toml:"cores"`  // pins each node to this many cores of its own
	FirstCore  int      `toml:"first_core"`
	GoMaxProcs int      `toml:"gomaxprocs"`
	Proxies    bool     `toml:"proxies"` // needed by partitions
	Args       []string `toml:"args"`
	Env        []string `toml:"env"`
}

// Check says how closely the run is watched.
type Check struct {
	Detail    check.Detail `toml:"detail"`     // of the consumer that judges content: "full" or "ops"
	Parts     int          `toml:"parts"`      // that consumer's connections, each for its share of the shards
	Readers   int          `toml:"readers"`    // clients that read during the run
	ReadPause sim.Duration `toml:"read_pause"` // between one client's reads
	Crowd     int          `toml:"crowd"`      // further consumers, each of a hundredth of the active repos
	Converge  sim.Duration `toml:"converge"`   // how long each wait for the mirror to match the network may take
	Settle    sim.Duration `toml:"settle"`
	Unfired   bool         `toml:"unfired"` // a planned fault need not fire
	ByHost    bool         `toml:"by_host"` // measured steps also time each host by itself

	// A run fails at once, with the figures that it has, when its steps and the wait for the mirror
	// have taken Deadline, or when a node has grown to GiveUpRSSMB. Zero is no bound.
	Deadline    sim.Duration `toml:"deadline"`
	GiveUpRSSMB int64        `toml:"give_up_rss_mb"`
}

// Limits bound a report's figures by name. A figure that was not measured fails its limit.
type Limits struct {
	AtMost  map[string]float64 `toml:"at_most"`
	AtLeast map[string]float64 `toml:"at_least"`
}

// Load reads a scenario file.
func Load(file string) (*Scenario, error) {
	return load(filepath.ToSlash(file), os.ReadFile)
}

// Builtin returns a scenario of the scenarios directory, such as "smoke" or "small/chaos".
func Builtin(name string) (*Scenario, error) {
	return load(name+".toml", func(name string) ([]byte, error) { return fs.ReadFile(scenarios.Files, name) })
}

func load(file string, read func(string) ([]byte, error)) (*Scenario, error) {
	s := &Scenario{
		Name:    nameOf(file),
		Seed:    1,
		Cluster: Cluster{App: "larkfeed", Nodes: 3},
		Check:   Check{Detail: check.Full, Readers: 2, Converge: sim.Duration(defaultConverge), Settle: sim.Duration(defaultSettle)},
	}
	settings, err := readSettings(file, read, 0)
	if err != nil {
		return nil, err
	}
	merged, err := toml.Marshal(settings)
	if err == nil {
		err = toml.Unmarshal(merged, s)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file, err)
	}
	if err := s.Validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", file, err)
	}
	return s, nil
}

// nameOf returns "smoke" for scenarios/smoke.toml, and "small/chaos" for scenarios/small/chaos.toml.
func nameOf(file string) string {
	name, dir := strings.TrimSuffix(path.Base(file), ".toml"), path.Base(path.Dir(file))
	if dir == "scenarios" {
		return name
	}
	return path.Join(dir, name)
}

// readSettings returns a file's settings, laid over those of the file that it extends.
func readSettings(file string, read func(string) ([]byte, error), depth int) (settings map[string]any, err error) {
	data, err := read(file)
	if err != nil {
		return nil, err
	}
	data = bytes.TrimPrefix(data, []byte("\uFEFF"))
	var alone Scenario // Decoded first, so that a mistake is shown on its own line.
	if err = toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(&alone); err == nil {
		err = toml.Unmarshal(data, &settings)
	}
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		return nil, fmt.Errorf("%s has a key that scenarios do not:\n%s", file, unknown.String())
	}
	if syntax, ok := errors.AsType[*toml.DecodeError](err); ok {
		return nil, fmt.Errorf("%s:\n%s", file, syntax.String())
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("%s: %w", file, err)
	case alone.Extends == "":
		return settings, nil
	case depth == maxExtends:
		return nil, fmt.Errorf("%s: extends goes more than %d files deep, or in a circle", file, maxExtends)
	}
	base, err := readSettings(path.Join(path.Dir(file), alone.Extends), read, depth+1)
	return overlay(base, settings), err
}

// overlay merges tables key by key. Any other value replaces the one below it.
func overlay(base, changes map[string]any) map[string]any {
	merged := map[string]any{}
	maps.Copy(merged, base)
	for key, value := range changes {
		if table, ok := value.(map[string]any); ok {
			below, _ := merged[key].(map[string]any)
			value = overlay(below, table)
		}
		merged[key] = value
	}
	return merged
}

func judgesContent(d check.Detail) bool { return d == check.Full || d == check.Ops }

func followsContent(s Step) bool { return s.Do == "follow" && judgesContent(s.Detail) }

// Validate reports the first setting that cannot work. Load and Run call it.
func (s *Scenario) Validate() error {
	c := s.Cluster
	switch {
	case c.App != "larkfeed" && c.App != "atmirror":
		return fmt.Errorf("cluster.app is %q, want larkfeed or atmirror", c.App)
	case c.Nodes < 1:
		return fmt.Errorf("cluster.nodes is %d, want 1 or more", c.Nodes)
	case c.Zones < 0 || c.Zones > 26:
		return fmt.Errorf("cluster.zones is %d, want 26 at most", c.Zones)
	case min(c.Shards, c.Cores, c.FirstCore, c.GoMaxProcs, s.Check.Readers, s.Check.Parts) < 0 || s.Check.Converge <= 0 || min(s.Check.Settle, s.Check.Deadline) < 0:
		return errors.New("no setting of [cluster] or [check] may be negative")
	case !judgesContent(s.Check.Detail) && (s.Check.Detail != check.Heads || !slices.ContainsFunc(s.Steps, followsContent)):
		return fmt.Errorf("check.detail is %q, want full or ops, or heads if a follow step has one of those", s.Check.Detail)
	case len(s.Network.RemoteRelays) > 0 && anyStep(s.Steps, "stop-traffic"):
		return errors.New("the traffic of remote relays cannot be stopped early")
	case steers(s.Steps) && (len(s.Network.RemoteRelays) > 0 || len(s.Network.Traffic) != 1 || s.Network.Traffic[0].Rate == 0):
		return errors.New("overload and catch-up need one phase of traffic, and no remote relays")
	}
	if err := s.Network.Validate(); err != nil {
		return fmt.Errorf("network: %w", err)
	}
	for i, step := range s.Steps {
		if err := step.validate(c); err != nil {
			return fmt.Errorf("steps[%d]: %w", i, err)
		}
	}
	return nil
}
