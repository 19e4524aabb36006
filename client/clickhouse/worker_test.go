//go:build interop

package clickhouse

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"sync"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/client"
)

func bulkSnapshot(did, record string) client.Change {
	ops := make([]string, bulkOps)
	for i := range ops {
		ops[i] = fmt.Sprint(i, " - ", record)
	}
	return change("snapshot", did, ops...)
}

// writeBy calls staged between staging and committing.
func (f *fixture) writeBy(w *worker, c client.Change, staged func()) error {
	return w.write(f.Context(), f.Context(), func(stage func([]client.Change) error) error {
		defer staged()
		return stage([]client.Change{c})
	}, func(next *state) { next.Cursors[0] = c.DID })
}

func beforePublishing(s *session, call func() error) {
	beforeWrites(s, func(_ *http.Request, body []byte) error {
		if bytes.HasPrefix(body, []byte("INSERT INTO atmirror_records")) {
			return call()
		}
		return nil
	})
}

func (f *fixture) overlap() {
	w, staged := &worker{session: f.begun(), stop: func() {}}, make(chan struct{})
	beforePublishing(w.session, func() error { <-staged; return nil })
	require.NoError(f, f.writeBy(w, bulkSnapshot("a", "x"), func() {}))
	require.NoError(f, f.writeBy(w, bulkSnapshot("b", "y"), func() { close(staged) }))
	require.NoError(f, f.writeBy(w, change("replace", "b", "1 - z"), func() {}))
	f.holds(fmt.Sprintf("x:%d z:1", bulkOps))
}

func (f *fixture) failedOverlap() {
	stopped := make(chan struct{})
	w := &worker{session: f.begun(), stop: sync.OnceFunc(func() { close(stopped) })}
	beforePublishing(w.session, func() error { return io.ErrUnexpectedEOF })
	require.NoError(f, f.writeBy(w, bulkSnapshot("a", "x"), func() {}))
	<-stopped
	require.ErrorIs(f, f.writeBy(w, change("replace", "a", "1 - z"), func() {}), io.ErrUnexpectedEOF)
	require.Equal(f, "1", f.sql("SELECT uniqExact(batch) FROM atmirror_staged"), "a repo is emptied only once all of it is published")
	require.ErrorIs(f, f.writeBy(w, change("snapshot", "b", "1 - y"), func() {}), io.ErrUnexpectedEOF)

	require.Equal(f, "a", f.begun().log.current().Cursors[0])
	f.holds(fmt.Sprint("x:", bulkOps))
}
