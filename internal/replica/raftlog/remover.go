package raftlog

import "github.com/cockroachdb/pebble/v2/vfs"

// maxRemovals is more than the segments of a full log. Past it, the writer waits.
const maxRemovals = 2048

// remover deletes files beside the writer. A segment can take tens of milliseconds, and hundreds
// go at once when an absent replica has caught up. What a crash leaves of them is deleted at the next start.
type remover struct {
	fs   vfs.FS
	jobs chan func()
	done chan struct{}
}

func startRemover(fs vfs.FS) *remover {
	r := &remover{fs: fs, jobs: make(chan func(), maxRemovals), done: make(chan struct{})}
	go func() {
		defer close(r.done)
		for job := range r.jobs {
			job()
		}
	}()
	return r
}

// remove takes files whose names are never used again.
func (r *remover) remove(paths ...string) {
	r.then(func() {
		for _, path := range paths {
			must(r.fs.Remove(path))
		}
	})
}

// then has fn run once all earlier files are gone.
func (r *remover) then(fn func()) { r.jobs <- fn }

// close finishes the jobs.
func (r *remover) close() {
	close(r.jobs)
	<-r.done
}
