package export

import (
	"errors"
	"io"
	"math"
	"os"
)

// Receive reads a node's frames to their end, and returns the cursor.
//
// It gives take only the items of snapshots that have come whole. A repo may be erased between two
// frames, and rows cannot be taken out of a file again, so such parts wait in dir for their last.
func Receive(frames io.Reader, dir string, take func(*Frame) error) (cursor string, err error) {
	r := receiver{dir: dir, waiting: map[string]*os.File{}, take: take}
	defer func() {
		for did := range r.waiting {
			err = errors.Join(err, r.discard(did))
		}
		for _, s := range r.whole {
			err = errors.Join(err, remove(s.file))
		}
	}()
	for {
		f, cursor, err := readFrame(frames)
		if f == nil {
			if err == nil && len(r.waiting) > 0 {
				return "", errBadFrame
			} else if err == nil {
				err = r.replay(math.MaxInt)
			}
			return cursor, err
		}
		if f.kind() == kindWithdrawn {
			err = r.discard(string(f.data[headBytes:]))
		} else {
			err = r.sort(f)
		}
		if err == nil {
			err = r.replay(replayedAtOnce)
		}
		if err != nil {
			return "", err
		}
	}
}

// replayedAtOnce is how many kept frames are passed on after each new one. That outruns
// the keeping, and yet the node, which cuts off a client that stops reading, hardly waits.
const replayedAtOnce = 2

// spool is the kept frames of a snapshot that has come whole.
type spool struct {
	file *os.File
	rest *io.LimitedReader
}

type receiver struct {
	dir     string
	waiting map[string]*os.File // frames, by DID
	whole   []spool
	take    func(*Frame) error
}

// sort passes on the snapshots that end in a frame, and keeps the rest.
func (r *receiver) sort(f *Frame) error {
	start, open, err := f.openEnd()
	if err == nil && start > headBytes {
		err = r.release(f)
	}
	if err == nil && open != "" {
		err = r.keep(open, f.data[start:])
	}
	if err != nil {
		return err
	}
	f.data = f.data[:start]
	return r.take(f)
}

func (r *receiver) keep(did string, items []byte) (err error) {
	file := r.waiting[did]
	if file == nil {
		if file, err = os.CreateTemp(r.dir, "parts-"); err != nil {
			return err
		}
		r.waiting[did] = file
	}
	f := newFrame(kindItems, "")
	defer f.Recycle()
	f.data = append(f.data, items...)
	_, err = file.Write(f.sealed())
	return err
}

// release queues the earlier parts of the frame's first snapshot.
func (r *receiver) release(last *Frame) error {
	did, err := last.firstDID()
	file := r.waiting[did]
	if err != nil || file == nil {
		return err
	}
	size, err := file.Seek(0, io.SeekCurrent)
	delete(r.waiting, did)
	r.whole = append(r.whole, spool{file, &io.LimitedReader{R: io.NewSectionReader(file, 0, size), N: size}})
	return err
}

// replay passes on up to n frames from that queue.
func (r *receiver) replay(n int) (err error) {
	for ; err == nil && n > 0 && len(r.whole) > 0; n-- {
		s := r.whole[0]
		var f *Frame
		if f, _, err = readFrame(s.rest); err == nil {
			err = r.take(f)
		}
		if s.rest.N == 0 {
			r.whole, err = r.whole[1:], errors.Join(err, remove(s.file))
		}
	}
	return err
}

func (r *receiver) discard(did string) error {
	file := r.waiting[did]
	if file == nil {
		return errBadFrame
	}
	delete(r.waiting, did)
	return remove(file)
}

func remove(file *os.File) error { return errors.Join(file.Close(), os.Remove(file.Name())) }
