package engine

import (
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// alarm is a timer for one waiting goroutine. It is a timer file descriptor, because moving a runtime
// timer forward wakes a second thread, and most settings are replaced before they expire: journal/runtime-tricks.md.
type alarm struct {
	file       *os.File
	connection syscall.RawConn
	descriptor int
}

func newAlarm() (*alarm, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create a timer: %w", err)
	}
	a := &alarm{file: os.NewFile(uintptr(descriptor), "timer"), descriptor: descriptor}
	a.connection, err = a.file.SyscallConn()
	return a, err
}

// set replaces the previous setting. It must not overlap or follow close.
func (a *alarm) set(delay time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(max(int64(delay), 1))} // Zero would disarm it.
	if err := unix.TimerfdSettime(a.descriptor, 0, &setting, nil); err != nil {
		panic(fmt.Sprintf("setting a timer to %v: %v", delay, err))
	}
}

// run calls handle after each expiry, until close. handle must call set, and may also be called before an expiry.
func (a *alarm) run(handle func()) {
	// Setting the timer resets its count of expiries, so the descriptor needs no read.
	_ = a.connection.Read(func(uintptr) bool { // The only error is that of close.
		handle()
		return false
	})
}

// close waits for a running handle.
func (a *alarm) close() { _ = a.file.Close() }
