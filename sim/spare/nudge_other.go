//go:build !linux

package spare

func nudge() (stop func()) { return func() {} }
