package server

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/larkfeed/atmirror/httpjson"
	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/store/shardbackup"
)

const (
	backupPath = "/v1/backup"
	// maxBackups bounds those that one node writes at once, and backupBytes is what each holds.
	maxBackups  = 4
	backupBytes = 4 << 20
	// maxBaseBytes bounds the description of a base, which takes up to three bytes a repo.
	maxBaseBytes = 512 << 20
	// exportPiece takes each of a large export's writes whole, so that the export goes on meanwhile.
	exportPiece = 256 << 10
)

// getRepo ignores "since": the whole repo is a valid answer to any.
func (s *Server) getRepo(w http.ResponseWriter, r *http.Request) {
	// The usual deadline holds until the export begins.
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	deadline := time.AfterFunc(httpjson.Timeout, cancel)
	car, err := readRepo(s, r.WithContext(ctx), "did", s.node.Export)
	deadline.Stop()
	if err != nil {
		httpjson.WriteError(w, explain(err))
		return
	}
	defer car.Close()
	s.download(w, r, "application/vnd.ipld.car", func(out io.Writer) error {
		n, err := io.Copy(out, io.LimitReader(car, exportPiece))
		if err == nil && n == exportPiece {
			_, err = io.CopyBuffer(out, car, make([]byte, exportPiece))
		}
		return err
	})
}

// backup answers a POST with the changes since the base that it describes.
func (s *Server) backup(w http.ResponseWriter, r *http.Request) {
	s.download(w, r, "application/octet-stream", func(out io.Writer) error {
		defer s.backups.Add(-1)
		if s.backups.Add(1) > maxBackups {
			return errors.New("this node is writing as many backups as it can; try again when one has ended")
		}
		claim := memory.ClaimOf(r.Context())
		claim.Add(backupBytes) // Readers cannot keep a backup from starting.
		var base *backup.Base
		if r.Method == http.MethodPost {
			body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxBaseBytes))
			claim.Add(2 * int64(len(body)))
			if base = new(backup.Base); err == nil {
				err = json.Unmarshal(body, base)
			}
			if err != nil {
				return httpjson.BadRequest("the body does not describe a backup: %v", err)
			}
		} else if r.URL.Query().Get("salvage") == "1" {
			return s.node.Backups().Salvage(r.Context(), out)
		}
		err := s.node.Backups().Write(r.Context(), out, base)
		if errors.Is(err, shardbackup.ErrUnknownBase) {
			return httpjson.BadRequest("%v", err)
		}
		return err
	})
}

// download streams what write produces. After a failure midway it breaks the
// connection, so that a part cannot pass for the whole.
func (s *Server) download(w http.ResponseWriter, r *http.Request, contentType string, write func(io.Writer) error) {
	w.Header().Set("Content-Type", contentType)
	out := &watchedWriter{w: w}
	ended := resetUnlessEnded(r)
	err := write(out)
	if err == nil && !r.ProtoAtLeast(1, 1) {
		err = http.NewResponseController(w).Flush()
	}
	switch {
	case err == nil:
		ended()
	case !out.began:
		ended()
		httpjson.WriteError(w, explain(err))
	default:
		s.log.Info("download cut short", "path", r.URL.Path, "err", err)
		_ = http.NewResponseController(w).Flush() // A backup's last bytes give the reason.
		panic(http.ErrAbortHandler)
	}
}

// resetUnlessEnded has the connection end with a reset, even if the process is killed, until ended
// is called. In HTTP/1.0 an orderly close is what ends an answer whose length is not known.
func resetUnlessEnded(r *http.Request) (ended func()) {
	if k, ok := r.Context().Value(connKey{}).(*conn); ok && !r.ProtoAtLeast(1, 1) {
		if tcp, ok := k.Conn.(*net.TCPConn); ok {
			_ = tcp.SetLinger(0) // It fails only once closed.
			return func() { _ = tcp.SetLinger(-1) }
		}
	}
	return func() {}
}

// watchedWriter notes whether anything has been written.
type watchedWriter struct {
	w     io.Writer
	began bool
}

func (w *watchedWriter) Write(p []byte) (int, error) {
	w.began = true
	return w.w.Write(p)
}
