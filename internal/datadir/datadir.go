// Package datadir knows which files in a data directory are a node's. Someone will give their home or their
// project as that directory, so a node deletes no other file, and does not settle among them.
package datadir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"regexp"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/usage"
)

// Folder is one that a node keeps under its directory.
type Folder struct {
	Name string
	own  *regexp.Regexp // the names that any release has given to its files
}

func folder(name string, patterns ...string) Folder {
	return Folder{name, regexp.MustCompile(`^(` + strings.Join(patterns, "|") + `)$`)}
}

// The folders.
var (
	Store = folder("data", `LOCK`, `synced`, `(MANIFEST|OPTIONS|manifest-copy)-\d{6,}`, `marker\.(manifest|format-version)\..+`,
		`\d{6,}\.(sst|blob|log)`, `\d{6,}-\d+\.(packs|stages)`, `temporary\.\d{6,}\.dbtmp`)
	Log = folder("raft", `LOCK`, `synced`, `incarnations`, `mark(\.new)?`, `(identity|incarnations|blank|damage|alone)\.json(\.new)?`,
		`\d{10}\.(log|sum|spare)`, `snapshot-\d+-\d+\.sst`, `fork-\d+-\d+\.dump(\.part)?`)
	Index = folder("index", `[0-9a-f]{16}\.run`)
)

// takenByPebble has the names that Pebble reads as those of its own files, and deletes.
var takenByPebble = regexp.MustCompile(`^(\d+\.(sst|blob|log)|(MANIFEST|OPTIONS)-\d+|(CURRENT|temporary)\.\d+\.dbtmp)$`)

// Owns reports whether a file in the folder has a name that a node gives.
func (f Folder) Owns(name string) bool { return f.own.MatchString(name) }

// List returns the node's files in the folder under dir, and somebody else's. Hidden files and lost+found are neither.
func (f Folder) List(fsys vfs.FS, dir string) (own, foreign []string, err error) {
	names, err := fsys.List(fsys.PathJoin(dir, f.Name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, nil
	}
	slices.Sort(names)
	for _, name := range names {
		if f.Owns(name) {
			own = append(own, name)
		} else if name != "lost+found" && !strings.HasPrefix(name, ".") {
			foreign = append(foreign, name)
		}
	}
	return own, foreign, err
}

// Check refuses a directory in which a node would harm somebody's files, or be mixed up with them. It changes nothing.
// A directory that a node has used may have gained other files since, which stay.
func Check(fsys vfs.FS, dir string) error {
	used := wasUsed(fsys, dir)
	for _, f := range []Folder{Store, Log, Index} {
		own, foreign, _ := f.List(fsys, dir) // Whoever opens the folder says what is wrong with it.
		if f == Store && used {
			foreign = slices.DeleteFunc(foreign, func(name string) bool { return !takenByPebble.MatchString(name) })
		} else if used {
			continue
		} else if f == Store && !slices.ContainsFunc(own, beginsStore) { // 202401.log may be a month's.
			foreign = append(foreign, own...)
		}
		if len(foreign) > 0 {
			return errForeign(fsys.PathJoin(dir, f.Name), foreign[0])
		}
	}
	for _, name := range []string{"cluster.json", "trusted.json"} {
		if _, err := fsys.Stat(fsys.PathJoin(dir, name)); err == nil && !used && !hasStore(fsys, dir) {
			return errForeign(dir, name)
		}
	}
	return nil
}

func errForeign(folder, name string) error {
	return usage.Mistake(fmt.Errorf("%s holds files that are not a node's, such as %q: give the node a directory of its own", folder, name))
}

func beginsStore(name string) bool { return name == "LOCK" || strings.HasPrefix(name, "MANIFEST-") }

func hasStore(fsys vfs.FS, dir string) bool {
	own, _, _ := Store.List(fsys, dir)
	return len(own) > 0
}

// wasUsed looks for either of the files in which a node names itself, since one may be lost or damaged.
// A node that has deleted both, to start over, has left a note.
func wasUsed(fsys vfs.FS, dir string) bool {
	if _, err := fsys.Stat(fsys.PathJoin(dir, "start-over.json")); err == nil {
		return true
	}
	return slices.ContainsFunc([]string{fsys.PathJoin(dir, Log.Name, "identity.json"), fsys.PathJoin(dir, "cluster.json")}, func(path string) bool {
		f, err := fsys.Open(path)
		if err != nil {
			return false
		}
		defer f.Close()
		var names struct{ Format, Node uint64 }
		return json.NewDecoder(io.LimitReader(f, 16<<20)).Decode(&names) == nil && names.Format > 0 && names.Node > 0
	})
}
