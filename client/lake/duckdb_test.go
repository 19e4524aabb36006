//go:build interop

package lake

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
)

const asText = `SELECT coalesce(string_agg(did || '/' || collection || '/' || rkey || '=' || if(cid = (record->>'n'), cid, 'wrong'), ' '), '') FROM records`

func query(duck testenv.DuckDB, dir, sql string) (string, error) {
	out, err := exec.Command(duck.Bin, "-bail", "-list", "-noheader", "-c", "SET autoinstall_known_extensions = false; "+View(dir)+sql).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%w: %s", err, out)
	}
	return strings.Join(slices.Sorted(strings.FieldsSeq(string(out))), " "), nil
}

// mortal is the store of a process that dies at one of its writes, which may take effect, or is first paused there.
type mortal struct {
	store
	left    atomic.Int64
	pause   time.Duration
	woke    atomic.Bool
	lands   bool
	kill    func()
	calm    *atomic.Bool // ends the faults
	stopped sync.RWMutex
}

func (m *mortal) write(do func() error) error {
	if m.calm.Load() && m.left.Load() > 0 {
		return do()
	}
	m.stopped.RLock()
	left := m.left.Add(-1)
	m.stopped.RUnlock()
	if left == 0 && m.pause > 0 && !m.woke.Swap(true) {
		m.stopped.Lock()
		time.Sleep(m.pause)
		m.left.Store(50)
		m.stopped.Unlock()
		return do()
	} else if left > 0 {
		return do()
	} else if left == 0 && m.lands {
		_ = do()
	}
	m.kill()
	return errors.New("killed")
}

func (m *mortal) finish(ctx context.Context, name string, file *os.File) error {
	return m.write(func() error { return m.store.finish(ctx, name, file) })
}

func (m *mortal) claim(ctx context.Context, name string, data []byte) error {
	return m.write(func() error { return m.store.claim(ctx, name, data) })
}

func (m *mortal) remove(ctx context.Context, names []string) error {
	return m.write(func() error { return m.store.remove(ctx, names) })
}

func TestEveryQueryGivesOneTrueStateWhileRivalsDieAndCompact(t *testing.T) {
	t.Parallel()
	playRivals(t, true)
}

func TestRivalsSpoilNothingInAStoreThatTakesBothOfTwoWrites(t *testing.T) {
	t.Parallel()
	playRivals(t, false)
}

// playRivals lets the view go back only if the store is not exact, and so can replace a manifest.
func playRivals(t *testing.T, exact bool) {
	duck, dir, random := testenv.FindDuckDB(t), filepath.Join(t.TempDir(), "it's [a] lake"), testenv.Rand(t)
	m := startMirror(t, rand.New(rand.NewPCG(random.Uint64(), 0)))
	sink := quiet(m, dir)
	sink.Keep = time.Second
	small := sizes{runBytes: 2 << 10, partitionBytes: 10 << 10, smallBytes: 2 << 10, tombstones: 60, deletedFor: 3 * time.Second, leaseSlack: 100 * time.Millisecond}

	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	var calm atomic.Bool
	var deaths atomic.Int64
	for range 2 {
		random := rand.New(rand.NewPCG(random.Uint64(), 0))
		running.Go(func() {
			for ; ctx.Err() == nil; deaths.Add(1) {
				life, kill := context.WithCancel(ctx)
				st := &mortal{store: folder(dir), kill: kill, calm: &calm, lands: random.IntN(2) == 0, pause: time.Duration(random.IntN(4)/3) * 2 * time.Second}
				if delay := time.Duration(random.IntN(20)) * time.Millisecond; !exact {
					st.store = racy{folder(dir), func(string) { time.Sleep(delay) }}
				}
				st.left.Store(5 + random.Int64N(120))
				assert.NoError(t, sink.run(life, st, small))
				kill()
			}
		})
	}
	eventually(t, func() error { _, err := query(duck, dir, asText); return err })
	running.Go(func() {
		for seen := 0; ctx.Err() == nil; {
			began := time.Now()
			text, err := query(duck, dir, asText)
			if err != nil && time.Since(began) > sink.Keep {
				continue
			}
			held, ok := m.held(text)
			if !assert.NoError(t, err) || !assert.True(t, ok, "the records were never so: %s", text) || !assert.GreaterOrEqual(t, held.last, seen, "the view has gone back") {
				return
			}
			if exact {
				seen = held.first
			}
		}
	})
	current := func() error {
		text, err := query(duck, dir, asText)
		if err == nil && text != m.text() {
			err = errors.New("the view is not current")
		}
		return err
	}
	deepest := 0
	play := func() {
		for range 600 {
			m.step()
			time.Sleep(5 * time.Millisecond)
		}
		eventually(t, func() error {
			state, err := readNewest(ctx, folder(dir))
			for _, f := range state.Files {
				deepest = max(deepest, len(f.Partition))
			}
			if err == nil && strings.TrimSuffix(state.Cursors[0], "'") != fmt.Sprint(len(m.log)) {
				err = errors.New("the sink is behind")
			}
			return err
		})
		eventually(t, current)
	}
	play()
	m.lose()
	eventually(t, current)
	play()
	calm.Store(true)

	// In the end the files have the living rows, and no others.
	eventually(t, func() error {
		var lines []string
		for _, table := range []string{recordsDir, deletesDir} {
			names, _ := folder(dir).list(ctx, table)
			for _, name := range names {
				err := scan(ctx, folder(dir), name, func(rows []parquet.Row) error {
					for _, row := range rows {
						if table == deletesDir || row[1].String() != "" || m.records[row[0].String()] == nil {
							lines = append(lines, fmt.Sprintf("%s/%s/%s=%s", row[0], row[1], row[2], row[3]))
						}
					}
					return nil
				})
				if err != nil {
					return err
				}
			}
		}
		if slices.Sort(lines); strings.Join(lines, " ") != m.text() {
			return fmt.Errorf("the files have %d rows for %d", len(lines), len(strings.Fields(m.text())))
		}
		return nil
	})
	require.NoError(t, current())
	t.Logf("%d deaths, %d erasures, depth %d", deaths.Load(), len(m.erased), deepest)
	require.Positive(t, deepest)
}

func TestAQueryNeverBuildsItsHashTableFromTheRecords(t *testing.T) {
	t.Parallel()
	duck, dir := testenv.FindDuckDB(t), t.TempDir()
	s := idleSession(t, dir)
	fill(t, s, 5000)
	out := s.newOutput(s.ctx, "")
	for i := range 50_000 {
		out.addTombstone(fmt.Sprint("did:web:", i), "a.b.c", fmt.Sprint(i), tombstone{1, 1})
	}
	require.NoError(t, out.close())
	require.NoError(t, s.commit(s.ctx, func(next *manifest) { next.Files = append(next.Files, out.files...) }))
	plan, err := query(duck, dir, `EXPLAIN (FORMAT json) SELECT count(*) FROM records WHERE collection = 'app.bsky.feed.like'`)
	require.NoError(t, err)
	require.Equal(t, 2, strings.Count(plan, `"ANTI"`), plan)
	require.Less(t, strings.Index(plan, `"ANTI"`), strings.Index(plan, "GLOB"), "a cross product holds its second side")
}

func TestAQueryOpensOnlyTheFilesOfTheNewestManifest(t *testing.T) {
	t.Parallel()
	duck, dir, m := testenv.FindDuckDB(t), t.TempDir(), startMirror(t, testenv.Rand(t))
	for range 50 {
		m.step()
	}
	catchUp(t, quiet(m, dir), m)
	for _, name := range []string{manifestName(1), fileName(recordsDir, 0, 1), fileName(deletesDir, 0, 2)} {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte("unreadable"), 0o600))
	}
	text, err := query(duck, dir, asText)
	require.NoError(t, err)
	require.Equal(t, m.text(), text)
}

func TestTheViewTakesNoColumnFromTheFoldersNameAndSaysWhenItIsPartial(t *testing.T) {
	t.Parallel()
	duck, dir, m := testenv.FindDuckDB(t), filepath.Join(t.TempDir(), "did=a", "version=2", "partial=no"), startMirror(t, testenv.Rand(t))
	for range 200 {
		m.step()
	}
	for want, reasons := range map[string][]string{"0:": nil, "1:parked": {"parked"}, "2:loss,unloaded": {"loss", "unloaded"}} {
		t.Run(want, func(t *testing.T) {
			m.mu.Lock()
			m.partial = reasons
			m.mu.Unlock()
			start(t, quiet(m, dir), folder(dir))
			awaitState(t, dir, m, reasons...)
			text, err := query(duck, dir, asText)
			require.NoError(t, err)
			require.Equal(t, m.text(), text)
			text, err = query(duck, dir, `SELECT DISTINCT len(partial) || ':' || array_to_string(partial, ',') FROM records`)
			require.NoError(t, err)
			require.Equal(t, want, text)
		})
	}
}
