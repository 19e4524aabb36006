package guard

import (
	"errors"
	"io"
)

// ErrTooLarge comes from reading a body.
var ErrTooLarge = errors.New("host's reply is over the size limit")

type cappedBody struct {
	io.ReadCloser
	room int64
}

func (b *cappedBody) Read(p []byte) (int, error) {
	if b.room < 0 {
		return 0, ErrTooLarge
	}
	n, err := b.ReadCloser.Read(p)
	if b.room -= int64(n); b.room < 0 {
		return n + int(b.room), ErrTooLarge
	}
	return n, err
}
