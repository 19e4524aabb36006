package virtual

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/syncx"
)

var (
	seeds    = flag.Int("seeds", 0, "how many seeds to run; by default three for each core, up to 100")
	from     = flag.Uint64("from", 1, "the first seed")
	repeat   = flag.Int("repeat", 1, "how often to run each seed")
	patience = flag.Int("patience", 60, "for how many real seconds the virtual clock may stand still")
	childDir = flag.String("child", "", "play the first seed in this process, with its files in this directory")
)

// defaultSeeds is fewer on a small machine, and on no machine more than in CI, which has 32 cores.
func defaultSeeds() int {
	cores := min(32, runtime.GOMAXPROCS(0))
	info, _ := debug.ReadBuildInfo()
	if testing.Short() || slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		return (cores + 3) / 4
	}
	return (25*cores + 7) / 8
}

// sample has a machine of under four cores play every fourth case of a table, unless tests are named.
// All of them take 21 minutes of CPU, and go test allows a package ten.
func sample(t *testing.T, i int) {
	if runtime.GOMAXPROCS(0) < 4 && i%4 != 0 && flag.Lookup("test.run").Value.String() == "" {
		t.Skip("on so few cores, name it with -run")
	}
}

// play gives a seed a process to itself. So a panic or a deadlock fails that seed alone, and no
// channel in a library's pool is passed from one bubble to another, which would end the process.
func play(ctx context.Context, program, test string, seed uint64, dir string) (output []byte, err error) {
	child := exec.CommandContext(ctx, program, "-test.run=^"+test+"$", "-child="+dir, fmt.Sprint("-from=", seed), fmt.Sprint("-patience=", *patience))
	child.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=300")
	return child.CombinedOutput()
}

func TestSeeds(t *testing.T) { playSeeds(t, "TestChild", defaultSeeds()) }

func playSeeds(t *testing.T, test string, usual int) {
	t.Parallel()
	count := cmp.Or(*seeds, usual)
	for i := range count * *repeat {
		playSeed(t, test, i, *from+uint64(i%count))
	}
}

// playSeed plays the i-th case of a table.
func playSeed(t *testing.T, test string, i int, seed uint64) {
	parent := t.Name()
	t.Run(fmt.Sprint(seed), func(t *testing.T) {
		t.Parallel()
		sample(t, i)
		dir, err := os.MkdirTemp("", fmt.Sprint("virtual-", seed, "-")) //nolint:usetesting // It is kept if the seed fails.
		require.NoError(t, err)
		out, err := play(t.Context(), os.Args[0], test, seed, dir)
		if err == nil {
			t.Logf("%s", out)
			require.NoError(t, os.RemoveAll(dir))
			return
		}
		require.NoError(t, os.WriteFile(filepath.Join(dir, "output.txt"), out, 0o644))
		lines := bytes.SplitAfter(out, []byte("\n"))
		t.Fatalf("%v\n%s\nAll of it is in %s. To try again: go test ./internal/virtual -run %s -from %d -seeds 1 -repeat 10",
			err, bytes.Join(lines[:min(len(lines), 60)], nil), dir, parent, seed)
	})
}

func TestChild(t *testing.T) { playPlan(t, Draw) }

func playPlan(t *testing.T, draw func(seed uint64) Plan) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		plan := draw(*from)
		text, err := toml.Marshal(plan)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(*childDir, "plan.toml"), text, 0o644))
		report, err := Run(ctx, plan, filepath.Join(*childDir, "logs"), func(at time.Duration, text string) {
			fmt.Printf("%8.3f s  %s\n", at.Seconds(), text)
		})
		require.NoError(t, err)
		fmt.Printf("%s\n%.0f s of virtual time\n", report.Summary(), report.Figures["run_s"])
		require.True(t, report.OK)
	})
}

// inBubble plays one seed in virtual time, if this process was started for that.
func inBubble(t *testing.T, run func(context.Context, *testing.T)) {
	if *childDir == "" {
		t.Skip("playSeeds runs this")
	}
	require.NoError(t, os.MkdirAll(*childDir, 0o755))
	var ticks atomic.Int64
	go watchClock(&ticks)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))) // A bubble begins in 2000.
		go func() {
			for syncx.Sleep(t.Context(), 100*time.Millisecond) {
				ticks.Add(1)
			}
		}()
		defer time.Sleep(5 * time.Minute) // Whatever outlasts this was leaked, and the bubble reports it.
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Minute)
		defer cancel()
		run(ctx, t)
	})
}

// watchClock ends the process if the virtual clock stands still.
func watchClock(ticks *atomic.Int64) {
	for last, still := int64(0), 0; still < *patience; still++ {
		time.Sleep(time.Second)
		if now := ticks.Load(); now != last {
			last, still = now, 0
		}
	}
	fmt.Println("The virtual clock stands still: a goroutine spins, or waits for a sync.Mutex whose holder waits for time to pass.")
	var dump strings.Builder
	_ = pprof.Lookup("goroutine").WriteTo(&dump, 2)
	for stack := range strings.SplitSeq(dump.String(), "\n\n") {
		if state, _, _ := strings.Cut(stack, "\n"); strings.Contains(state, "bubble") && !strings.Contains(state, "durable") {
			fmt.Printf("%s\n\n", stack)
		}
	}
	fmt.Printf("All goroutines:\n%s", &dump)
	os.Exit(1)
}
