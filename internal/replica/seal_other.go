//go:build !linux

package replica

import "errors"

func privateMemory(string) (string, error) {
	return "", errors.New("seals are kept on Linux only")
}
