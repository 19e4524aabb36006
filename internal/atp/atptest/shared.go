// Package atptest reads the protocol's test vectors and captured traffic, which are kept outside
// the project, in a folder named shared beside the module's root.
package atptest

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

// Path returns a name's place in that folder, or skips the test if the folder is absent.
func Path(t testing.TB, name string) string {
	t.Helper()
	_, self, _, _ := runtime.Caller(0)
	shared := filepath.Join(filepath.Dir(self), "../../../../shared")
	if _, err := os.Stat(shared); errors.Is(err, fs.ErrNotExist) {
		t.Skipf("this test needs ../shared/%s", name)
	}
	return filepath.Join(shared, name)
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
