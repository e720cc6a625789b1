package localcluster

import "syscall"

// newProcessAttributes keeps Ctrl-C from the child, which Stop ends instead, and
// has the kernel kill the child if its parent dies.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
