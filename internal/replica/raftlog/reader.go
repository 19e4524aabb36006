package raftlog

import (
	"errors"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/files"
)

// reader has one segment open at a time. A full log has hundreds, which is too many to keep open.
type reader struct {
	log     *Log
	segment uint32
	file    vfs.File
}

func (r *reader) readAt(b []byte, s slot) (n int, err error) {
	_ = files.Reread(func() error {
		if n, err = r.readOnce(b, s); errors.Is(err, syscall.EIO) {
			return err
		}
		return nil
	})
	return n, err
}

func (r *reader) readOnce(b []byte, s slot) (int, error) {
	if r.file == nil || r.segment != s.segment {
		r.close()
		f, err := r.log.opts.FS.Open(r.log.path(s.segment, segmentSuffix))
		if err != nil {
			return 0, err
		}
		r.segment, r.file = s.segment, f
	}
	return r.file.ReadAt(b, int64(s.offset))
}

func (r *reader) close() {
	if r.file != nil {
		r.file.Close()
		r.file = nil
	}
}
