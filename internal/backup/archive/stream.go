package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/errgroup"
)

// A stream is stored as plain objects, and not as one multipart upload. So it has no greatest size,
// and what a killed node leaves behind is listed, and deleted, like anything else.
const (
	pieceBytes = 8 << 20
	// piecesAtOnce are on their way while one more fills.
	piecesAtOnce = 4
	// pieceTries comes on top of the SDK's own retries, since a lost piece costs its whole shard.
	pieceTries = 4
)

// Stream describes a series of pieces.
type Stream struct {
	Bytes  int64  `json:"bytes"`
	SHA256 string `json:"sha256"`
}

func pieceKey(prefix string, offset int64) string {
	return fmt.Sprintf("%s-%07d", prefix, offset/pieceBytes)
}

// streamWriter must be closed, also after a failure.
type streamWriter struct {
	a       *Archive
	ctx     context.Context // ends at the first failure
	prefix  string
	uploads *errgroup.Group
	spare   chan []byte
	piece   []byte
	sent    int64
	sum     hash.Hash
}

func (a *Archive) newStreamWriter(ctx context.Context, prefix string) *streamWriter {
	w := &streamWriter{a: a, prefix: prefix, spare: make(chan []byte, piecesAtOnce+1), sum: sha256.New()}
	w.uploads, w.ctx = errgroup.WithContext(ctx)
	w.uploads.SetLimit(piecesAtOnce)
	return w
}

func (w *streamWriter) Write(p []byte) (n int, _ error) {
	w.sum.Write(p)
	for n < len(p) && w.ctx.Err() == nil {
		more := min(len(p)-n, pieceBytes-len(w.piece))
		if w.piece, n = append(w.piece, p[n:n+more]...), n+more; len(w.piece) < pieceBytes {
			break
		}
		w.send()
		select {
		case w.piece = <-w.spare:
		default:
			w.piece = make([]byte, 0, pieceBytes)
		}
	}
	return n, context.Cause(w.ctx)
}

func (w *streamWriter) send() {
	piece, key := w.piece, pieceKey(w.prefix, w.sent)
	w.sent += int64(len(piece))
	w.uploads.Go(func() error {
		_, err := backoff.Retry(w.ctx, func() (any, error) { return nil, w.a.Put(w.ctx, key, bytes.NewReader(piece)) }, backoff.WithMaxTries(pieceTries))
		w.spare <- piece[:0]
		return err
	})
}

// close returns once no upload is running. It sends the last piece unless the writing has failed.
func (w *streamWriter) close(failure error) (Stream, error) {
	if failure != nil {
		_ = w.uploads.Wait() // Its error has caused the failure, or comes second.
		return Stream{}, failure
	} else if len(w.piece) > 0 {
		w.send()
	}
	return Stream{w.sent, hex.EncodeToString(w.sum.Sum(nil))}, w.uploads.Wait()
}

// streamReader holds no piece in memory, and goes on where a connection broke. It gives io.EOF only if the checksum has held.
type streamReader struct {
	a      *Archive
	ctx    context.Context
	prefix string
	want   Stream
	body   io.ReadCloser // or nil
	offset int64
	sum    hash.Hash
}

func (a *Archive) newStreamReader(ctx context.Context, prefix string, want Stream) *streamReader {
	return &streamReader{a: a, ctx: ctx, prefix: prefix, want: want, sum: sha256.New()}
}

func (r *streamReader) Read(p []byte) (int, error) {
	if r.offset == r.want.Bytes {
		if hex.EncodeToString(r.sum.Sum(nil)) != r.want.SHA256 {
			return 0, fmt.Errorf("%w: the checksum of %s does not match", ErrDamaged, r.prefix)
		}
		return 0, io.EOF
	}
	left := min(r.want.Bytes-r.offset, pieceBytes-r.offset%pieceBytes)
	p = p[:min(int64(len(p)), left)]
	n, err := r.try(p)
	if err != nil {
		n, err = backoff.Retry(r.ctx, func() (int, error) { return r.try(p) }, backoff.WithMaxTries(2*pieceTries))
	}
	r.sum.Write(p[:n])
	if r.offset += int64(n); int64(n) == left {
		r.close()
	}
	return n, err
}

func (r *streamReader) try(p []byte) (n int, err error) {
	if r.body == nil {
		r.body, err = r.a.Get(r.ctx, pieceKey(r.prefix, r.offset), r.offset%pieceBytes)
	}
	if err == nil {
		n, err = r.body.Read(p)
	}
	if err == nil || n > 0 { // The next read fails too.
		return n, nil
	} else if r.close(); errors.Is(err, fs.ErrNotExist) || err == io.EOF { //nolint:errorlint // A request that fails may wrap io.EOF.
		return 0, backoff.Permanent(fmt.Errorf("%w: %s is missing or cut short", ErrDamaged, pieceKey(r.prefix, r.offset)))
	}
	// The cause is only text, as a broken connection must not pass for the stream's end.
	return 0, fmt.Errorf("reading %s: %s", pieceKey(r.prefix, r.offset), err.Error())
}

func (r *streamReader) close() {
	if r.body != nil {
		r.body.Close()
		r.body = nil
	}
}
