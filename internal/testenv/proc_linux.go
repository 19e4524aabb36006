package testenv

import "syscall"

// endWithParent covers a test binary that panics or times out, and so runs no cleanup.
func endWithParent(attr *syscall.SysProcAttr) { attr.Pdeathsig = syscall.SIGINT }
