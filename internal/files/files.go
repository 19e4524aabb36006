// Package files divides the process's limit of open files among the parts of a
// node. Each part keeps within its share, so none can starve another.
//
// An eighth is given to nobody. It covers what needs only a few: the Raft log,
// tables being written, connections to peers and relays, and listeners.
package files

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
)

const (
	// Least is the lowest limit under which a node starts.
	Least = 512
	// Only the store has a use for a share of more than plenty. It has up to 100,000 files for each terabyte.
	plenty, most = 1 << 16, 1 << 20
)

// allowed is read after the Go runtime has raised the soft limit to the hard one.
var allowed = func() int {
	var l syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &l) != nil {
		return plenty
	}
	return int(min(l.Cur, most))
}()

// limit is what the shares are taken of.
var limit = min(allowed, plenty)

// The shares.
var (
	Store   = limit/4 + (allowed - limit) // the data store's tables and bulk files
	Hosts   = limit * 11 / 32             // sockets to hosts and the directory, busy or idle
	Handles = limit / 32                  // sockets for checking handles
	Spool   = limit / 8                   // exports that are too large for memory
	Clients = limit / 8                   // connections to the HTTP port

	// Streams is how many of Hosts may go to hosts' own streams. Requests need that half only while they dial.
	Streams = min(Hosts/2, 4096)
)

// Check says why a node cannot run under the process's limit, or returns nil.
func Check() error {
	if limit < Least {
		return fmt.Errorf("this process may open only %d files, and a node needs %d or more: raise ulimit -n, or LimitNOFILE under systemd", limit, Least)
	}
	return nil
}

// Short reports whether err means that the process or the machine has run out of files.
func Short(err error) bool {
	// The resolver keeps only the text of its socket's error.
	return errors.Is(err, syscall.ENFILE) || err != nil && strings.Contains(err.Error(), ": "+syscall.EMFILE.Error())
}
