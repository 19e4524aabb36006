//go:build !((linux || darwin) && (amd64 || arm64)) || static

package verify

import "errors"

// The tag static gives a program that needs no C library when it is built without cgo. It is off by default,
// since signatures then take over twice as long. Use it for an image without libc. See journal/signatures.md.
func loadLibsecp256k1() (k256Checker, error) { return k256Checker{}, errors.ErrUnsupported }
