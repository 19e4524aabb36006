//go:build !linux

package nodes

import (
	"errors"
	"syscall"
)

func childAttr() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func allowedCores() []int { return nil }

func keepOff([]int) func() { return nil }

func procUsage(int) Usage { return Usage{} }

func frozen(int) bool { return true }

func evict(string) error { return errors.New("dropping the page cache needs Linux") }

func diallers(map[int]int) map[ports]int { return nil }
