//go:build !linux

package engine

import "time"

// alarm is a timer for one waiting goroutine. alarm_linux.go describes its methods.
type alarm struct {
	timer  *time.Timer
	closed chan struct{}
}

func newAlarm() (*alarm, error) { return &alarm{time.NewTimer(0), make(chan struct{})}, nil }

func (a *alarm) set(delay time.Duration) { a.timer.Reset(delay) }

func (a *alarm) run(handle func()) {
	for {
		select {
		case <-a.timer.C:
			handle()
		case <-a.closed:
			return
		}
	}
}

func (a *alarm) close() { close(a.closed) }
