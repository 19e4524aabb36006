package testenv

import (
	"os/exec"
	"testing"
)

// FindPython returns an interpreter that can import a module. Debian's packages are only for Debian's.
func FindPython(t testing.TB, module string) string {
	t.Helper()
	for _, name := range []string{"python3", "/usr/bin/python3"} {
		if exec.Command(name, "-c", "import "+module).Run() == nil {
			return name
		}
	}
	Missing(t, "python3 with the module "+module)
	return ""
}
