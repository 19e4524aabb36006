package lake

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/larkfeed/atmirror/internal/export/table"
)

const (
	recordsDir, deletesDir, manifestsDir = "records", "deletes", "manifests"

	extension = ".parquet"
	// firstFile has no rows, and always sorts first in its directory. DuckDB takes the columns from it.
	firstFile = "_" + extension
	// Manifests' names count down from lastNumber, so that the newest sorts first.
	lastNumber = 999_999_999_999
	// layout changes with the meaning of the files. A folder of layout 1 has records without first_seen_at. A writer raises it
	// before it adds a file, since the release that wrote those would take that column for the version.
	layout = 2

	// wholeAccount is the collection of a tombstone for all of an account's rows.
	wholeAccount = "*"
)

var allDirs = []string{recordsDir, deletesDir, manifestsDir}

// The rows of the two tables. A tombstone cancels the rows with a lower version.
// An account's handle and host are a record with no collection.
type (
	recordRow struct {
		table.Record
		Version int64 `parquet:"version,delta"`
	}
	deleteRow struct {
		DID        string `parquet:"did,dict"`
		Collection string `parquet:"collection,dict"`
		RKey       string `parquet:"rkey"`
		Version    int64  `parquet:"version,delta"`
		// Due is when those rows are to be taken out of the files, in Unix seconds.
		Due int64 `parquet:"due,delta"`
	}
)

// The columns, by number.
const (
	didColumn, collectionColumn, rkeyColumn                = 0, 1, 2
	jsonColumn, cborColumn, firstSeenColumn, versionColumn = 4, 5, 6, 7
	cancelsColumn, dueColumn                               = 3, 4
)

// manifest is the whole state of a folder.
type manifest struct {
	Layout int   `json:"layout"`
	Number int64 `json:"number"`
	// Writer holds the folder for Lease after At. It is empty once that one has stopped.
	Writer string        `json:"writer"`
	At     time.Time     `json:"at"`
	Lease  time.Duration `json:"lease"`

	Consumer    string   `json:"consumer"`
	Collections []string `json:"collections"`
	Cursors     []string `json:"cursors"`
	// Partial has the reasons why the view may lack something, in order.
	Partial []string `json:"partial"`
	// AsOf is when the mirror was as the files are, if that is known. They are stale once they are older than Fresh.
	AsOf  time.Time     `json:"asOf,omitzero"`
	Fresh time.Duration `json:"fresh,omitempty"`
	// Version is no lower than that of any row.
	Version int64 `json:"version"`
	// Files has each partition's tombstones after the rows that they cancel.
	Files []file `json:"files"`
	// Retired has the time at which each file that queries may still be reading left Files.
	Retired map[string]time.Time `json:"retired"`
	// RetiredBytes has their sizes, if the release that retired them noted those.
	RetiredBytes map[string]int64 `json:"retiredBytes,omitempty"`
}

type file struct {
	Name string `json:"name"`
	// Partition is the first hexadecimal digits of the hash of each of its DIDs.
	Partition string `json:"partition,omitempty"`
	Rows      int64  `json:"rows"`
	Bytes     int64  `json:"bytes"`
	// Due is the earliest of its tombstones'.
	Due int64 `json:"due,omitempty"`
	// Unsound is for a file of layout 1, whose page index hides its rows from some readers.
	Unsound bool `json:"unsound,omitempty"`
}

func (f file) hasTombstones() bool { return strings.HasPrefix(f.Name, deletesDir) }

// firstCounts is the range from which a session draws its first count. Two share a term if the store has let both write its manifest.
const firstCounts = 1e12

// fileName is unique. A term is the number of the manifest that began a session. None is a part of another.
func fileName(dir string, term, count int64) string {
	// A query looks for each name in the sorted list of all. An initial that is nowhere else lets it skip most of that.
	const initials = "bcdfghijklmnosvwxyz"
	return fmt.Sprintf("%s/%c%d-%d%s", dir, initials[count%int64(len(initials))], term, count, extension)
}

// termOf also takes the name of a partial file.
func termOf(name string) (term int64, ok bool) {
	_, err := fmt.Sscanf(path.Base(name), "%c%d-%d"+extension, new(rune), &term, new(int64))
	return term, err == nil
}

func manifestName(number int64) string {
	return fmt.Sprintf("%s/%012d%s", manifestsDir, lastNumber-number, extension)
}

// numberOf also takes the name of a partial manifest.
func numberOf(name string) (number int64, ok bool) {
	_, err := fmt.Sscanf(name, manifestsDir+"/%d"+extension, &number)
	return lastNumber - number, err == nil
}

// encode returns one row. The columns files and partial have no value, and types that list those; see [View].
func (m *manifest) encode() ([]byte, error) {
	state, err := json.Marshal(m)
	if err != nil {
		return nil, err
	}
	names := []string{firstFile}
	for _, f := range m.Files {
		names = append(names, path.Base(f.Name))
	}
	slices.Sort(names)
	mark := []string{"[" + strings.Join(m.Partial, ",") + "]"}
	if !m.AsOf.IsZero() {
		mark = append(mark, "as of "+m.AsOf.Format(time.RFC3339), fmt.Sprint("stale from ", m.AsOf.Add(m.Fresh).Unix()))
	}
	typeWith := func(texts ...string) parquet.Node {
		fields := parquet.Group{} // It sorts them.
		for _, text := range texts {
			fields[text] = parquet.Leaf(parquet.BooleanType)
		}
		return parquet.Optional(fields)
	}
	schema := parquet.NewSchema("manifest", parquet.Group{
		"files":   typeWith(strings.Join(names, " ")),
		"partial": typeWith(mark...),
		"state":   parquet.JSON(),
	})
	var out bytes.Buffer
	w := parquet.NewGenericWriter[any](&out, schema, table.Compression(false), parquet.SkipPageBounds("state"), parquet.SkipPageStatistics("state"))
	var row parquet.Row
	for column := range 1 + len(mark) {
		row = append(row, parquet.NullValue().Level(0, 0, column))
	}
	if _, err := w.WriteRows([]parquet.Row{append(row, parquet.ByteArrayValue(state).Level(0, 0, len(row)))}); err != nil {
		return nil, err
	}
	offset, footer, err := table.End(w)
	return append(out.Bytes()[:offset], footer...), err
}

// newestNumber returns 0 if there is no manifest.
func newestNumber(ctx context.Context, st store) (int64, error) {
	names, err := st.list(ctx, manifestsDir)
	for _, name := range names {
		if number, ok := numberOf(name); ok && name == manifestName(number) {
			return number, err
		}
	}
	return 0, err
}

// readNewest returns the zero manifest if there is none.
func readNewest(ctx context.Context, st store) (m manifest, _ error) {
	number, err := newestNumber(ctx, st)
	if err != nil || number == 0 {
		return m, err
	}
	err = scan(ctx, st, manifestName(number), func(rows []parquet.Row) error {
		return json.Unmarshal(rows[0][len(rows[0])-1].ByteArray(), &m)
	})
	if err == nil && m.Number != number {
		err = fmt.Errorf("%s is no manifest of this folder", manifestName(number))
	}
	return m, err
}

// prepare gives a new folder its first files, and refuses one that is something else's.
func prepare(ctx context.Context, st store) error {
	var found []string
	for _, dir := range []string{"", recordsDir, deletesDir} {
		names, err := st.list(ctx, dir)
		if err != nil {
			return err
		}
		found = append(found, names...)
	}
	if number, err := newestNumber(ctx, st); err != nil {
		return err
	} else if i := slices.IndexFunc(found, isForeign); number == 0 && i >= 0 {
		return fmt.Errorf("it has %s, and no manifest: name a new folder", found[i])
	}
	var records, deletes bytes.Buffer
	if err := errors.Join(parquet.Write(&records, []recordRow{}), parquet.Write(&deletes, []deleteRow{})); err != nil {
		return err
	}
	for name, data := range map[string][]byte{recordsDir: records.Bytes(), deletesDir: deletes.Bytes()} {
		if err := st.claim(ctx, path.Join(name, firstFile), data); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	switch err := st.claim(ctx, path.Join(deletesDir, firstFile), deletes.Bytes()); {
	case err == nil:
		return errors.New("the store ignores If-None-Match, so it could not keep two exports apart: use another store, or a directory")
	case !errors.Is(err, fs.ErrExist):
		return err
	}
	return nil
}

// isForeign reports whether a name is none that comes before the first manifest.
func isForeign(name string) bool {
	base := path.Base(name)
	return !slices.Contains(allDirs, name) && name != "lost+found" && !strings.HasPrefix(base, firstFile) && !strings.HasPrefix(base, "._") && base != ".DS_Store"
}

// upgrade gives a manifest the present layout.
func (m *manifest) upgrade() {
	for i, f := range m.Files {
		m.Files[i].Unsound = f.Unsound || m.Layout == 1 && !f.hasTombstones()
	}
	m.Layout = layout
}

// isUnused reports whether no batch has been committed.
func (m *manifest) isUnused() bool { return m.Layout <= layout && strings.Join(m.Cursors, "") == "" }

func (m *manifest) has(f file) bool { return slices.Contains(m.Files, f) }
