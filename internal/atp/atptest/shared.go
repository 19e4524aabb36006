// Package atptest reads the protocol's test vectors and captured traffic, which are kept outside
// the project, in a folder named shared beside the module's root.
package atptest

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

// Path returns a name's place in that folder, or skips the test if the folder is absent.
func Path(t testing.TB, name string) string {
	t.Helper()
	shared := filepath.Join(moduleRoot(t), "../shared")
	if _, err := os.Stat(shared); errors.Is(err, fs.ErrNotExist) {
		t.Skipf("this test needs ../shared/%s", name)
	}
	return filepath.Join(shared, name)
}

// moduleRoot climbs from the test's directory, since a build with -trimpath does not know where its source is.
func moduleRoot(t testing.TB) string {
	t.Helper()
	dir, err := os.Getwd()
	for ; err == nil && dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if _, err := os.Stat(filepath.Join(dir, "go.mod")); err == nil {
			return dir
		}
	}
	t.Skipf("this test needs ../shared, and runs outside the module (%v)", err)
	return ""
}

// File returns the contents of a file there.
func File(t testing.TB, name string) []byte {
	t.Helper()
	data, err := os.ReadFile(Path(t, name))
	if err != nil {
		t.Fatal(err)
	}
	return data
}

// Vectors returns the cases of a JSON file under vectors.
func Vectors[Case any](t testing.TB, name string) (cases []Case) {
	t.Helper()
	if err := json.Unmarshal(File(t, "vectors/"+name), &cases); err != nil || len(cases) == 0 {
		t.Fatalf("%s has no cases: %v", name, err)
	}
	return cases
}
