package scenario

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

// skewEnv holds the seconds by which a node built by buildSkewable sets its wall clock wrong.
const skewEnv = "ATSIM_CLOCK_SKEW"

// Build compiles cmd/app of the checkout around the working directory into dir.
func Build(ctx context.Context, app, dir string, flags ...string) (string, error) {
	bin := filepath.Join(dir, app)
	args := append(append([]string{"build", "-o", bin}, flags...), "github.com/larkfeed/atmirror/cmd/"+app)
	if out, err := exec.CommandContext(ctx, "go", args...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build cmd/%s (outside a checkout, name a binary with --bin): %w\n%s", app, err, out)
	}
	return bin, nil
}

// buildSkewable is Build with a time.Now that obeys skewEnv. A process has no wall
// clock of its own, and Go reads the system's without libc, so nothing outside can
// shift it. An overlay does, for the libraries too, with no test hook in the product.
func buildSkewable(ctx context.Context, app, dir string) (string, error) {
	root, err := exec.CommandContext(ctx, "go", "env", "GOROOT").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOROOT: %w", err)
	}
	pkg := filepath.Join(strings.TrimSpace(string(root)), "src", "time")
	source, err := os.ReadFile(filepath.Join(pkg, "time.go"))
	if err != nil {
		return "", err
	}
	const reading = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"
	if !bytes.Contains(source, []byte(reading)) {
		return "", errors.New("this version of Go reads the clock in a way that a skew step cannot change")
	}
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {
		filepath.Join(pkg, "time.go"): filepath.Join(dir, "time.go"),
		filepath.Join(pkg, "skew.go"): filepath.Join(dir, "skew.go"),
	}})
	err = errors.Join(err, os.MkdirAll(dir, 0o755))
	for name, text := range map[string]string{
		"time.go": strings.Replace(string(source), reading, reading+"\tsec += skew\n", 1),
		"skew.go": `package time; import "syscall"
			var skew = func() int64 { s, _ := syscall.Getenv("` + skewEnv + `"); n, _ := atoi(s); return int64(n) }()`,
		"overlay.json": string(overlay),
	} {
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644))
	}
	if err != nil {
		return "", err
	}
	return Build(ctx, app, dir, "-overlay", filepath.Join(dir, "overlay.json"))
}

// build makes the nodes' program, unless the caller has one.
func (r *run) build(ctx context.Context) (err error) {
	skews := anyStep(r.Steps, "skew")
	if len(r.opts.Attach) > 0 || r.opts.Nodes != nil || r.opts.Bin != "" && !skews {
		return nil
	}
	if r.opts.Bin != "" {
		return errors.New("a skew step needs nodes that the runner builds itself: leave out --bin")
	}
	r.eventf("building cmd/%s", r.Cluster.App)
	if dir := filepath.Join(r.opts.Dir, "bin"); skews {
		r.opts.Bin, err = buildSkewable(ctx, r.Cluster.App, dir)
	} else {
		r.opts.Bin, err = Build(ctx, r.Cluster.App, dir)
	}
	r.began = time.Now() // A cold build takes longer than a small run.
	return err
}
