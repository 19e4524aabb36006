package tap

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
)

type wrappedConn struct{ net.Conn }

func (c wrappedConn) NetConn() net.Conn { return c.Conn }

func TestTheKernelDropsWhatAClosedConnectionHasYetToSend(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	far, err := listener.Accept()
	require.NoError(t, err)
	defer far.Close()
	resetOnClose(wrappedConn{near})
	require.NoError(t, near.Close())
	_, err = io.ReadAll(far)
	require.ErrorIs(t, err, syscall.ECONNRESET)
}

func TestNoRequestIsWrittenOnceTheLeaseHasEnded(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("it has arrived") }))
	defer server.Close()
	p := newPoster(Config{Webhook: Webhook{URL: server.URL}, Logger: slog.New(slog.DiscardHandler)}, newQueue(1, oldLedger()), newOpenRequests())
	require.Error(t, p.post(t.Context(), []byte("{}")))
}

func TestALeaseThatHasEndedIsNotRenewedThoughItsTimerHasYetToRun(t *testing.T) {
	l := &lease{Timer: time.NewTimer(time.Hour)}
	l.until.Store(new(time.Now().Add(time.Hour)))
	require.True(t, l.renew())
	l.until.Store(new(time.Now().Add(-time.Second)))
	require.False(t, l.renew())
}

func BenchmarkWritten(b *testing.B) {
	r := newRig(b, 1)
	r.appendRecords(app.Snapshot, alice, 2, 100)
	r.read(0, 1<<30)
	var frames []byte
	events := r.take(r.client)
	for _, e := range events {
		frames = appendFrame(frames, []byte(e.text))
	}
	w := &written{patience: time.Hour}
	for b.Loop() {
		w.add(frames, time.Now(), nil)
		for _, e := range events {
			w.acked(e.ID)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(events)), "ns/event")
}
