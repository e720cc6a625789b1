package poller

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Alarm is a timer for one waiting goroutine. It is a timer file descriptor, because moving a runtime
// timer forward wakes a second thread, and most settings are replaced before they expire: journal/runtime-tricks.md.
type Alarm struct {
	loop       *eventLoop
	descriptor int
	expired    chan struct{}
}

func createTimer() (int, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	return descriptor, os.NewSyscallError("timerfd_create", err)
}

// setTimer also resets the count of expiries, so the descriptor needs no read.
func setTimer(descriptor int, delay time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(max(int64(delay), 1))} // Zero would disarm it.
	err := unix.TimerfdSettime(descriptor, 0, &setting, nil)
	if err != nil {
		panic(fmt.Sprintf("setting a timer to %v: %v", delay, err))
	}
}

// NewAlarm returns an Alarm that is not set.
func NewAlarm() (*Alarm, error) {
	loop, err := startLoop()
	if err != nil {
		return nil, err
	}
	descriptor, err := createTimer()
	if err != nil {
		return nil, err
	}
	a := &Alarm{loop: loop, descriptor: descriptor, expired: make(chan struct{}, 1)}
	loop.setSource(descriptor, a)
	err = changeRegistration(loop.immediate, unix.EPOLL_CTL_ADD, descriptor, unix.EPOLLIN)
	if err != nil {
		a.Close()
		return nil, err
	}
	return a, nil
}

func (a *Alarm) notify(uint32) { signal(a.expired) }

// Set replaces the previous setting. It must not overlap or follow Close.
func (a *Alarm) Set(delay time.Duration) { setTimer(a.descriptor, delay) }

// Expired receives a value after each expiry, and possibly before one.
func (a *Alarm) Expired() <-chan struct{} { return a.expired }

// Close releases the descriptor.
func (a *Alarm) Close() {
	a.loop.setSource(a.descriptor, nil)
	_ = unix.Close(a.descriptor) // A timer has nothing to flush.
}
