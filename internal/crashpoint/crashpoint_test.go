package crashpoint

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var here, elsewhere = New("here"), New("elsewhere")

func TestKillsAtTheCountedHit(t *testing.T) {
	if os.Getenv(Env) != "" {
		for i := range 5 {
			elsewhere.Hit()
			here.Hit()
			fmt.Println("passed", i+1)
		}
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), Env+"=here:3")
	out, err := child.CombinedOutput()
	require.Error(t, err)
	require.Equal(t, []string{"passed 1", "passed 2", "crashpoint: here", ""}, strings.Split(string(out), "\n"))
}

func TestCheck(t *testing.T) {
	for setting, want := range map[string]string{"": "", "here": "", "here:2": "", "hear": "there are: elsewhere, here", "here:0": "from 1 up", "here:": "from 1 up"} {
		t.Setenv(Env, setting)
		if err := Check(); want == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, want)
		}
	}
}
