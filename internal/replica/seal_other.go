//go:build !linux

package replica

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func privateMemory(string) (string, error) {
	return "", errors.New("seals are kept on Linux only")
}

func inodeIdentity(vfs.File) ([]byte, error) { return nil, nil }
