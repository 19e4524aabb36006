package engine

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/collections"
	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/usage"
)

// tempDirName is emptied at every start, so it is a name that a user's own directory will not have.
const tempDirName = "atmirror-tmp"

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// ErrInvalid reports an argument that could never be right.
var ErrInvalid = query.ErrInvalid

func checkName(what, name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%w %s name %q: use up to 64 letters, digits, dots, hyphens and underscores", ErrInvalid, what, name)
	}
	return nil
}

// env checks the configuration, and returns what shards need of it.
func (c *Config) env() (_ *shard.Env, err error) {
	defer func() { err = usage.Mistake(err) }()
	switch {
	case c.Dir == "":
		return nil, errors.New("no data directory is set")
	case len(c.Relays) == 0:
		return nil, errors.New("no relay is set")
	case c.PLC == "":
		return nil, errors.New("no PLC directory is set")
	case c.Chosen && c.WholeNetwork:
		return nil, errors.New("a mirror holds the whole network or chosen repos, not both")
	case c.SeedFrom != "" && c.Chosen:
		return nil, errors.New("a seed is for mirroring the whole network, not chosen repos")
	}
	filter, err := collections.Parse(c.Collections)
	if err = errors.Join(err, checkDIDs(c.DIDs), checkApps(c.Apps)); err != nil {
		return nil, err
	}
	env := &shard.Env{
		TempDir: filepath.Join(c.Dir, tempDirName), Logger: c.Logger, Apps: c.Apps,
		Limits: c.logLimits(), Chosen: c.Chosen, Signal: c.Signal, WholeNetwork: c.WholeNetwork, Collections: filter, Sched: sched.New(),
	}
	env.Pool.Sched = env.Sched
	env.Disk.FS, env.Disk.Dir, env.Disk.Reserve = cmp.Or(c.FS, vfs.Default), c.Dir, replica.Reserve
	if c.SeedFrom != "" {
		if env.Seed, err = hosts.Name(c.SeedFrom); err != nil {
			return nil, fmt.Errorf("the seed's URL: %w", err)
		}
	}
	for _, relay := range c.Relays {
		origin, err := sourceName(relay)
		if err != nil {
			return nil, fmt.Errorf("the relay's URL: %w", err)
		}
		if !slices.ContainsFunc(env.Sources, func(s shard.Source) bool { return s.Origin == origin }) {
			env.Sources = append(env.Sources, shard.Source{Origin: origin})
		}
	}
	for _, host := range c.RelayIsHost {
		origin, _ := sourceName(host) // No source has the empty name.
		i := slices.IndexFunc(env.Sources, func(s shard.Source) bool { return s.Origin == origin })
		if i < 0 {
			return nil, fmt.Errorf("relay-is-host names %.80q, which is not among the relays", host)
		}
		env.Sources[i].IsHost = true
	}
	return env, nil
}

// sourceName is hosts.Name for a URL that may be a WebSocket's.
func sourceName(source string) (string, error) {
	if rest, ok := strings.CutPrefix(source, "ws"); ok && (strings.HasPrefix(rest, "://") || strings.HasPrefix(rest, "s://")) {
		source = "http" + rest
	}
	return hosts.Name(source)
}

// SetEntrySpacing is for [Config.Register]. Zero keeps the usual time between a shard's log entries.
func (n *Node) SetEntrySpacing(d time.Duration) { n.env.Spacing.Least = d }

func checkApps(apps []app.Config) error {
	apps = app.WithPrevious(apps)
	for i, a := range apps {
		twin := func(b app.Config) bool { return a.Name == b.Name && a.Version == b.Version }
		if _, err := collections.Parse(a.Collections); err != nil {
			return fmt.Errorf("the Collections of app %s: %w", a.Name, err)
		}
		switch err := checkName("app", a.Name); {
		case err != nil:
			return err
		case a.App == nil || a.Version < 0:
			return fmt.Errorf("app %s needs a handler, and a version of 0 or more", a.Name)
		case a.Previous != nil && (a.Previous.Name != a.Name || a.Previous.Version >= a.Version):
			return fmt.Errorf("the Previous of app %s version %d needs the same name and a lower version", a.Name, a.Version)
		case slices.ContainsFunc(apps[:i], twin):
			return fmt.Errorf("app %s version %d is listed twice", a.Name, a.Version)
		}
	}
	return nil
}
