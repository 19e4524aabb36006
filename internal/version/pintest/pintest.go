// Package pintest holds encodings to their pins in internal/version/pins. docs/internals/encodings.md has the rules.
package pintest

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/version"
)

// renewEnv is set by renew.sh, to renewAll or renewSameBytes.
const renewEnv, renewAll, renewSameBytes = "RENEW_PINS", "all", "same-bytes"

// Writers is the set that pins code and not bytes, and so may change while the bytes do not.
const Writers = "writers"

// Program is the set that lists the versions. Those that it lists in the released pins are released.
const Program = "program"

// Pins has the lines of each file of a set, by name.
type Pins map[string][]string

// Add appends lines to a pin.
func (p Pins) Add(name string, lines ...string) { p[name] = append(p[name], lines...) }

// Check compares a whole set with its folder.
func Check(t *testing.T, set string, got Pins) {
	t.Helper()
	dir, err := os.Getwd()
	require.NoError(t, err)
	root := filepath.Join(dir[:strings.LastIndex(dir, "internal")], "internal", "version", "pins")
	if err := check(root, set, got, version.Newest, os.Getenv(renewEnv)); err != nil {
		t.Fatal(err)
	}
}

func check(root, set string, got Pins, newest int, renew string) error {
	currentDir, releasedDir := filepath.Join(root, "current", set), filepath.Join(root, "released", set)
	current, err1 := read(currentDir)
	released, err2 := read(releasedDir)
	release, err3 := read(filepath.Join(root, "released", Program))
	if err := errors.Join(err1, err2, err3); err != nil {
		return err
	}
	switch frozen := slices.Contains(release["versions"], fmt.Sprint(newest)); {
	case frozen && set == Writers && renew == renewSameBytes:
		if err := write(releasedDir, got); err != nil {
			return err
		}
	case frozen && differences(released, got) != "":
		return fmt.Errorf("version %d is released, so its encodings cannot change. Add a version, as docs/internals/encodings.md says:\n%s", newest, differences(released, got))
	case set != Writers && breaches(released, got) != "":
		return fmt.Errorf("nodes of the last release could not work with this program. See docs/internals/encodings.md:\n%s", breaches(released, got))
	}
	if changes := differences(current, got); changes == "" {
		return nil
	} else if renew == "" {
		return fmt.Errorf("an encoding has changed. Version %d is not released, so if that is meant, run internal/version/renew.sh:\n%s", newest, changes)
	}
	return write(currentDir, got)
}

// differences describes how got differs from pinned, or returns "".
func differences(pinned, got Pins) string {
	var out strings.Builder
	names := slices.AppendSeq(slices.Collect(maps.Keys(pinned)), maps.Keys(got))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		gone, added := without(pinned[name], got[name]), without(got[name], pinned[name])
		for _, line := range gone {
			fmt.Fprintf(&out, "%s: - %.200s\n", name, line)
		}
		for _, line := range added {
			fmt.Fprintf(&out, "%s: + %.200s\n", name, line)
		}
		if len(gone)+len(added) == 0 && !slices.Equal(pinned[name], got[name]) {
			fmt.Fprintf(&out, "%s: the order has changed\n", name)
		}
	}
	return out.String()
}

// breaches describes what not even a new version may do: take something back, or add a field that is written at the old version too.
func breaches(released, got Pins) string {
	var out strings.Builder
	for _, name := range slices.Sorted(maps.Keys(released)) {
		for _, line := range without(released[name], got[name]) {
			fmt.Fprintf(&out, "%s: this is gone: %.200s\n", name, line)
		}
		for _, line := range without(got[name], released[name]) {
			path, rest, _ := strings.Cut(line, ": ")
			if strings.HasSuffix(path, "]") { // The elements of a field are left out with it.
				continue
			}
			parent := path[:max(strings.LastIndex(path, "."), 0)] + ": " + Fields
			if !strings.Contains(rest, Optional) && slices.ContainsFunc(released[name], func(l string) bool { return strings.HasPrefix(l, parent) }) && rest != "" {
				fmt.Fprintf(&out, "%s: this field needs omitempty or omitzero: %s\n", name, line)
			}
		}
	}
	return out.String()
}

// In the pin of a type each line is "path: description". These words in a description matter to [Check].
const Fields, Optional = "fields", ", optional"

func without(lines, others []string) []string {
	return slices.DeleteFunc(slices.Clone(lines), func(line string) bool { return slices.Contains(others, line) })
}

func read(dir string) (Pins, error) {
	pins := Pins{}
	files, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return pins, nil
	}
	for _, file := range files {
		if name, ok := strings.CutSuffix(file.Name(), ".txt"); ok {
			text, readErr := os.ReadFile(filepath.Join(dir, file.Name()))
			pins[name], err = strings.Split(strings.TrimSuffix(string(text), "\n"), "\n"), errors.Join(err, readErr)
		}
	}
	return pins, err
}

func write(dir string, pins Pins) error {
	err := errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o755))
	for name, lines := range pins {
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, name+".txt"), []byte(strings.Join(lines, "\n")+"\n"), 0o644))
	}
	return err
}
