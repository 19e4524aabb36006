package cli

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
	"github.com/pelletier/go-toml/v2"

	"github.com/larkfeed/atmirror/internal/crashpoint"
)

const variablePrefix = "ATMIRROR_"

// isSetting reports whether a flag can also come from a variable or the file.
// Those that only shape one invocation, like --json, cannot.
func isSetting(flag *kong.Flag) bool { return flag.Group != nil }

func eachFlag(root kong.Visitable, fn func(*kong.Flag)) {
	// It fails only if the visitor does.
	_ = kong.Visit(root, func(node kong.Visitable, next kong.Next) error {
		if flag, ok := node.(*kong.Flag); ok {
			fn(flag)
		}
		return next(nil)
	})
}

// variables returns a flag's variables: ATMIRROR_ALLOW_NET for --allow-net.
func variables(flag *kong.Flag) []string {
	switch {
	case flag == nil || !isSetting(flag) && flag.Name != "config":
		return nil
	case flag.Name == "node":
		return []string{variablePrefix + "NODE", variablePrefix + "LISTEN"}
	}
	return []string{variableName(variablePrefix, flag.Name)}
}

func variableName(prefix, flag string) string {
	return prefix + strings.ToUpper(strings.ReplaceAll(flag, "-", "_"))
}

// strayVariables returns the variables that look like ours, but that no command
// reads. They are no error, since Kubernetes sets some after a service's name.
func strayVariables(model *kong.Application) (stray []string) {
	known := []string{crashpoint.Env}
	eachFlag(model, func(flag *kong.Flag) { known = append(known, variables(flag)...) })
	for _, entry := range os.Environ() {
		if name, value, _ := strings.Cut(entry, "="); strings.HasPrefix(name, variablePrefix) && value != "" && !slices.Contains(known, name) {
			stray = append(stray, name)
		}
	}
	return stray
}

// bindVariables tells kong only of the variables that are set, since it would
// take an empty one for a value.
func bindVariables(k *kong.Kong) error {
	eachFlag(k.Model, func(flag *kong.Flag) {
		flag.Tag.Envs = slices.DeleteFunc(append(flag.Tag.Envs, variables(flag)...), func(name string) bool { return os.Getenv(name) == "" })
	})
	return nil
}

func helpWithVariable(v *kong.Value) string {
	if names := variables(v.Flag); names != nil {
		return v.Help + " ($" + names[0] + ")"
	}
	return v.Help
}

// checkRepeats refuses two files for one flag. Only the last would be read, and the orders in the other dropped.
func checkRepeats(parsed *kong.Context) error {
	seen := map[*kong.Flag]bool{}
	for _, step := range parsed.Path {
		if flag := step.Flag; flag != nil && !step.Resolved && flag.PlaceHolder == "FILE" && !flag.IsSlice() {
			if seen[flag] {
				return fmt.Errorf("--%s takes one file, and is given twice: put their lines into one", flag.Name)
			}
			seen[flag] = true
		}
	}
	return nil
}

// configError is a fault in the config file as a whole.
type configError struct{ error }

// configFile is the kong.Resolver that reads --config.
type configFile struct {
	path   string
	values map[string]any // nil until loaded
}

func (*configFile) Validate(*kong.Application) error { return nil }

func (c *configFile) Resolve(ctx *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
	// The file's node outranks the variable for listen, which only stands in for it.
	standIn := flag.Name == "node" && slices.Equal(flag.Tag.Envs, []string{variablePrefix + "LISTEN"})
	if !isSetting(flag) || len(flag.Tag.Envs) > 0 && !standIn {
		return nil, nil
	}
	if c.values == nil {
		if err := c.load(ctx); err != nil {
			return nil, configError{err}
		}
	}
	value := c.values[flag.Name]
	if (value == nil || value == "") && flag.Name == "node" && !standIn {
		value = c.values["listen"] // A node's own file also says where to find it.
	}
	switch v := value.(type) {
	case nil:
		return nil, nil
	case []any:
		if !flag.IsSlice() && flag.Name != "node" {
			return nil, configError{fmt.Errorf("%s: %s takes one value, not a list", c.path, flag.Name)}
		}
		items := make([]string, len(v))
		for i := range v {
			items[i] = fmt.Sprint(v[i])
		}
		return kong.JoinEscaped(items, ','), nil
	case string:
		if v == "" {
			return nil, nil
		}
		if flag.Tag.Type == "path" && !filepath.IsAbs(v) && !strings.HasPrefix(v, "~/") {
			return filepath.Join(filepath.Dir(c.path), v), nil
		}
	default:
		// TOML has already made 1.5 of 1.50, and 1000 of 1_000.
		if flag.Target.Kind() == reflect.String {
			return nil, configError{fmt.Errorf("%s: %s is text, so put quotes around it", c.path, flag.Name)}
		}
	}
	return fmt.Sprint(value), nil
}

func (c *configFile) load(ctx *kong.Context) error {
	c.values = map[string]any{}
	for _, flag := range ctx.Model.Flags {
		if flag.Name == "config" {
			c.path, _ = ctx.FlagValue(flag).(string)
		}
	}
	if c.path == "" {
		return nil
	}
	text, err := readText(c.path)
	if err != nil {
		return fmt.Errorf("config file: %w", err)
	}
	var table map[string]any
	if err := toml.Unmarshal([]byte(text), &table); err != nil {
		// The line itself is not quoted: it may hold a secret.
		if e, ok := errors.AsType[*toml.DecodeError](err); ok {
			line, column := e.Position()
			hint := `a setting looks like data = "/var/lib/atmirror"`
			if lines := strings.Split(text, "\n"); line <= len(lines) && strings.ContainsAny(lines[line-1], "\u00a0“”‘’") {
				hint = "the line has a non-breaking space or a curly quote, as pasted text often does"
			}
			return fmt.Errorf("%s line %d, column %d: %w; %s", c.path, line, column, err, hint)
		}
		return fmt.Errorf("%s: %w", c.path, err)
	}

	known := map[string]bool{}
	eachFlag(ctx.Model, func(flag *kong.Flag) {
		if isSetting(flag) {
			known[flag.Name] = true
		}
	})
	for _, key := range slices.Sorted(maps.Keys(table)) {
		name := strings.ReplaceAll(key, "_", "-")
		if _, section := table[key].(map[string]any); section {
			return fmt.Errorf("%s: [%s]: the file has no sections; put every setting at the top level", c.path, key)
		}
		if !known[name] {
			if err := explainTapSetting(name); err != nil {
				return fmt.Errorf("%s: %w", c.path, err)
			}
			return fmt.Errorf("%s: unknown setting %q; the settings are %s", c.path, key, strings.Join(slices.Sorted(maps.Keys(known)), ", "))
		}
		if _, twice := c.values[name]; twice {
			return fmt.Errorf("%s: %s is set twice", c.path, name)
		}
		c.values[name] = table[key]
	}
	return nil
}
