package poller

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/juniper-grid/sensorlog/internal/sys/runqueue"
)

const (
	// maxEvents is the size of one epoll_wait.
	maxEvents = 128
	// maxLocalEvents is the largest batch that is left to one thread.
	maxLocalEvents = 16

	readEvents = unix.EPOLLIN | unix.EPOLLRDHUP
	endEvents  = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
)

// source is a descriptor with goroutines that wait for its events.
type source interface {
	// notify must not block. It may also get a late event of a closed descriptor with the same number.
	notify(events uint32)
}

// eventLoop is the process's poller. All registrations are edge-triggered.
//
// The runtime's poller watches only the epoll instance immediate. That contains the instance deferrable,
// whose events it ignores while deferral polls at intervals.
type eventLoop struct {
	immediate, deferrable int
	deferral              deferral
	// isDeferring means that the events of deferrable wake nobody.
	isDeferring atomic.Bool

	mutex   sync.Mutex
	sources []source // By descriptor.

	// events belongs to the loop's goroutine.
	events []unix.EpollEvent
}

// startLoop returns the loop, which runs until the process ends.
var startLoop = sync.OnceValues(func() (*eventLoop, error) {
	immediate, immediateError := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	deferrable, deferrableError := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	timer, timerError := createTimer()
	l := &eventLoop{immediate: immediate, deferrable: deferrable, deferral: deferral{timer: timer}}
	err := errors.Join(immediateError, deferrableError, timerError, unix.SetNonblock(immediate, true),
		changeRegistration(immediate, unix.EPOLL_CTL_ADD, deferrable, unix.EPOLLIN), changeRegistration(immediate, unix.EPOLL_CTL_ADD, timer, unix.EPOLLIN))
	if err != nil {
		return nil, fmt.Errorf("create the socket poller: %w", err)
	}
	connection, err := os.NewFile(uintptr(immediate), "epoll").SyscallConn()
	if err != nil {
		return nil, fmt.Errorf("create the socket poller: %w", err)
	}
	go func() {
		err := connection.Read(func(uintptr) bool {
			l.dispatchEvents()
			return false
		})
		panic(fmt.Sprintf("waiting for epoll descriptor %d: %v", immediate, err))
	}()
	return l, nil
})

func changeRegistration(instance, operation, descriptor int, events uint32) error {
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(instance, operation, descriptor, &unix.EpollEvent{Events: events | unix.EPOLLET, Fd: int32(descriptor)}))
}

// setSource directs the events of descriptor to target, which may be nil.
func (l *eventLoop) setSource(descriptor int, target source) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if missing := descriptor + 1 - len(l.sources); missing > 0 {
		l.sources = append(l.sources, make([]source, missing)...)
	}
	l.sources[descriptor] = target
}

// collectEvents appends all pending events of instance to l.events.
func (l *eventLoop) collectEvents(instance int) {
	for {
		start := len(l.events)
		l.events = slices.Grow(l.events, maxEvents)
		count, err := unix.EpollWait(instance, l.events[start:start+maxEvents], 0)
		if errors.Is(err, unix.EINTR) {
			continue
		}
		if err != nil {
			panic(fmt.Sprintf("polling epoll descriptor %d: %v", instance, err))
		}
		l.events = l.events[:start+count]
		if count < maxEvents {
			return
		}
	}
}

func (l *eventLoop) dispatchEvents() {
	runqueue.BeginBatch()
	l.events = l.events[:0]
	l.collectEvents(l.immediate)
	if slices.ContainsFunc(l.events, func(event unix.EpollEvent) bool {
		return int(event.Fd) == l.deferrable || int(event.Fd) == l.deferral.timer
	}) {
		immediateCount := len(l.events)
		l.collectEvents(l.deferrable)
		l.updateDeferral(len(l.events) - immediateCount)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.events) <= maxLocalEvents {
		runqueue.KeepLocal(l.notifySources)
	} else {
		l.notifySources()
	}
}

// notifySources requires the mutex. The runtime runs the goroutine that was woken last before the
// others, so the first event is notified last. Immediate sockets then precede deferrable ones.
func (l *eventLoop) notifySources() {
	for index := range l.events {
		event := l.events[(index+1)%len(l.events)]
		if int(event.Fd) < len(l.sources) && l.sources[event.Fd] != nil {
			l.sources[event.Fd].notify(event.Events)
		}
	}
}
