//go:build linux

package main

import (
	"errors"
	"fmt"
	"os/exec"
	"sync/atomic"
	"syscall"
	"time"
)

// A process is a program that the drill started. A nil one is not running.
type process struct {
	cmd      *exec.Cmd
	expected atomic.Bool // whether it may exit
	exited   chan struct{}
	err      error // set before exited is closed
}

var errNotRunning = errors.New("it is not running")

// spawn starts a command with its output in the log of that name.
func (d *drill) spawn(name string, cmd *exec.Cmd) (*process, error) {
	log, err := d.open(name + ".log")
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	p := &process{cmd: cmd, exited: make(chan struct{})}
	go func() {
		p.err = cmd.Wait()
		close(p.exited)
	}()
	return p, nil
}

func (p *process) running() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

func (p *process) signal(s syscall.Signal) error {
	if !p.running() {
		return errNotRunning
	}
	return p.cmd.Process.Signal(s)
}

func (p *process) expectExit() error {
	if !p.running() {
		return errNotRunning
	}
	p.expected.Store(true)
	return nil
}

func (p *process) awaitExit() error {
	if p == nil {
		return errNotRunning
	}
	select {
	case <-p.exited:
		return nil
	case <-time.After(exitLimit):
		_ = p.signal(syscall.SIGQUIT) // which logs its goroutines
		time.AfterFunc(2*time.Second, func() { _ = p.signal(syscall.SIGKILL) })
		<-p.exited
		return fmt.Errorf("it did not exit within %v, and was killed", exitLimit)
	}
}

// end sends the signal and waits. After SIGTERM the exit must be clean.
func (p *process) end(s syscall.Signal) error {
	if err := errors.Join(p.expectExit(), p.signal(s), p.awaitExit()); err != nil || s == syscall.SIGKILL {
		return err
	}
	return p.err
}
