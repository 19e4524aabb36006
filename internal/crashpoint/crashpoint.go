// Package crashpoint kills the process at a named durability boundary, so that a test can check
// what recovery makes of the disk at exactly that moment.
//
// A package declares each point once, with a comment that says what recovery must then do:
//
//	// The entries are on disk but unacknowledged: they may commit, once.
//	var afterSync = crashpoint.New("log-after-sync")
//
// and calls afterSync.Hit() there. With ATMIRROR_CRASH_AT=log-after-sync:3 in the environment, the
// third hit prints "crashpoint: log-after-sync" to standard error and kills the process as SIGKILL
// does. A point that is not armed costs one branch.
package crashpoint

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
)

// Env is the environment variable that arms one point, as name or name:count.
const Env = "ATMIRROR_CRASH_AT"

// points is written only while packages initialise.
var points = map[string]*Point{}

// Point is one place where the process can be made to die.
type Point struct {
	name  string
	fatal int64 // the hit that kills; 0 when not armed
	hits  atomic.Int64
}

// New declares a point. Call it only to initialise a package-level variable.
func New(name string) *Point {
	if points[name] != nil {
		panic("crashpoint: " + name + " is declared twice")
	}
	p := &Point{name: name}
	if armed, count, err := parse(os.Getenv(Env)); err == nil && armed == name {
		p.fatal = count
	}
	points[name] = p
	return p
}

// Hit kills the process if the point is armed and its count is reached.
func (p *Point) Hit() {
	if p.fatal != 0 && p.hits.Add(1) >= p.fatal {
		p.kill()
	}
}

func (p *Point) kill() {
	fmt.Fprintln(os.Stderr, "crashpoint:", p.name)
	if self, err := os.FindProcess(os.Getpid()); err == nil && self.Kill() == nil {
		select {} // Nothing past the point may run while the signal is on its way.
	}
	os.Exit(137)
}

// Names lists the points linked into this program, sorted.
func Names() []string { return slices.Sorted(maps.Keys(points)) }

// Check reports a setting of Env that could never fire. Call it at start-up, or a mistyped name
// makes a crash test pass without a crash.
func Check() error {
	setting := os.Getenv(Env)
	if setting == "" {
		return nil
	}
	name, _, err := parse(setting)
	if err != nil {
		return err
	}
	if points[name] == nil {
		return fmt.Errorf("%s: no crash point is named %q; there are: %s", Env, name, strings.Join(Names(), ", "))
	}
	return nil
}

func parse(setting string) (name string, count int64, err error) {
	name, text, counted := strings.Cut(setting, ":")
	if !counted {
		return name, 1, nil
	}
	if count, err = strconv.ParseInt(text, 10, 64); err != nil || count < 1 {
		return "", 0, fmt.Errorf("%s: the count in %q must be a whole number from 1 up", Env, setting)
	}
	return name, count, nil
}
