// Package usage marks the mistakes in a program's settings, wherever they are found. No new try mends one,
// so the command line gives them an exit status of their own.
package usage

import "errors"

type mistake struct{ error }

func (m mistake) Unwrap() error { return m.error }

// Mistake marks an error, unless that is nil.
func Mistake(err error) error {
	if err == nil {
		return nil
	}
	return mistake{err}
}

// IsMistake reports whether an error is marked, or wraps one that is.
func IsMistake(err error) bool { return errors.As(err, new(mistake)) }
