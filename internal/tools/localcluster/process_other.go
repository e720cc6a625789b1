//go:build !linux

package localcluster

import "syscall"

// newProcessAttributes leaves the child in the parent's process group, since
// there is no parent-death signal here.
func newProcessAttributes() *syscall.SysProcAttr { return nil }
