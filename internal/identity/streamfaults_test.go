package identity

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// followsExactly demands each entry of a log once and in order, while grow adds to it.
func followsExactly(t *testing.T, d *longDirectory, get Get, send func(exportLine) string, grow func(add func())) {
	rng := rand.New(rand.NewPCG(1, 1))
	d.add(10, rng, dense)
	r := NewResolver("http://plc.test", get)
	r.Dial = d.dialer(send)
	var got, want []int64
	ctx, cancel := context.WithCancel(t.Context())
	var following sync.WaitGroup
	following.Go(func() {
		_ = r.Follow(ctx, "", func(_ context.Context, p Page) error {
			for _, e := range p.Entries {
				got = append(got, seqOf(e))
			}
			return nil
		})
	})
	time.Sleep(10 * time.Second)
	grow(func() {
		d.add(1, rng, dense)
		time.Sleep(time.Second)
	})
	cancel()
	following.Wait()
	time.Sleep(time.Second)
	for _, l := range d.log {
		want = append(want, l.Seq)
	}
	require.Equal(t, want, got)
}

func TestAnEntryThatTheStreamPassesOverIsPolled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newLongDirectory(1000)
		followsExactly(t, d, d.get, func(l exportLine) string {
			if l.Seq == 13 {
				return ""
			}
			return l.text()
		}, func(add func()) {
			for range 10 {
				add()
			}
		})
	})
}

func TestAnExportThatIsBehindItsStreamIsNotReadAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, stalled := newLongDirectory(1000), newLongDirectory(1000)
		stalled.add(10, rand.New(rand.NewPCG(1, 1)), dense)
		ends := time.Now().Add(10 * time.Minute)
		followsExactly(t, d, func(ctx context.Context, url string, urgent bool) (*http.Response, error) {
			if time.Now().Before(ends) {
				return stalled.get(ctx, url, urgent)
			}
			return d.get(ctx, url, urgent)
		}, exportLine.text, func(add func()) {
			for range 3 {
				add()
				time.Sleep(4 * time.Minute)
			}
		})
	})
}
