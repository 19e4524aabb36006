// Package scenario runs a mirror against the simulated network, injects the
// faults that a scenario file lists, and has package check judge the result.
package scenario

import (
	"context"
	"errors"

	"github.com/pelletier/go-toml/v2"

	"github.com/larkfeed/atmirror/scenarios"
)

// Scenario is a parsed scenario file.
type Scenario struct {
	Name string `toml:"name"`
	Seed uint64 `toml:"seed"`
}

// Builtin returns one of the scenarios in the scenarios directory, by name.
func Builtin(name string) (*Scenario, error) {
	data, err := scenarios.Files.ReadFile(name + ".toml")
	if err != nil {
		return nil, err
	}
	s := new(Scenario)
	return s, toml.Unmarshal(data, s)
}

// Report is a run's verdict and figures. Its JSON is the run's last line.
type Report struct {
	OK         bool     `json:"ok"`
	Violations []string `json:"violations,omitempty"`
}

// Summary is the report in a few lines for people.
func (r *Report) Summary() string { return "" }

// Run plays a scenario. A broken promise is in the report; an error means that
// the run could not be carried out.
func Run(context.Context, *Scenario, Options) (*Report, error) {
	return nil, errors.New("the scenario runner is not wired to the simulator yet")
}
