//go:build !linux

package wal

import "golang.org/x/sys/unix"

func readBootID() ([]byte, error) { return unix.SysctlRaw("kern.boottime") }

// CheckWitnessDirectory accepts any directory. The other systems serve development only, and mount no file system in memory.
func CheckWitnessDirectory(string) error { return nil }

const uptimeClock = unix.CLOCK_MONOTONIC
