// Package flaw sorts what can be wrong with a host's bytes. Package verify re-exports the three kinds.
package flaw

import (
	"errors"
	"fmt"
)

// The kinds of flaw.
var (
	ErrIncomplete = errors.New("incomplete")
	ErrMalformed  = errors.New("malformed")
	ErrLimit      = errors.New("over a limit")
)

// Incomplete returns an error that wraps ErrIncomplete.
func Incomplete(format string, args ...any) error { return wrap(ErrIncomplete, format, args) }

// Malformed returns an error that wraps ErrMalformed.
func Malformed(format string, args ...any) error { return wrap(ErrMalformed, format, args) }

// Limit returns an error that wraps ErrLimit.
func Limit(format string, args ...any) error { return wrap(ErrLimit, format, args) }

func wrap(kind error, format string, args []any) error {
	return fmt.Errorf("%w: %w", kind, fmt.Errorf(format, args...))
}
