package zerocopy

import (
	"errors"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const (
	// pipeBytes is the default of fs.pipe-max-size. With maxPipeCount, a process takes a quarter of the default fs.pipe-user-pages-soft.
	pipeBytes    = 1 << 20
	maxPipeCount = 16
	// maxSpliceBytes is what one call passes to the socket. It spans at most 16 pages, which the kernel takes in one step, and fits
	// in one TCP packet before segmentation. A step of 64 KiB leaves a remainder, which takes a packet or a pacing timer of its own.
	maxSpliceBytes = 60 << 10
)

// Pipe carries the pages of one write to a socket.
type Pipe struct {
	readEnd, writeEnd int
	// queuedBytes is the length of the start of the unsent data that is in the pipe.
	queuedBytes int
}

var (
	idlePipes = make(chan *Pipe, maxPipeCount)
	pipeCount atomic.Int64
)

// AcquirePipe returns nil if blocked writes hold all pipes, or if the process may open no other.
func AcquirePipe() *Pipe {
	select {
	case idle := <-idlePipes:
		return idle
	default:
	}
	var ends [2]int
	if pipeCount.Add(1) > maxPipeCount || unix.Pipe2(ends[:], unix.O_CLOEXEC|unix.O_NONBLOCK) != nil {
		pipeCount.Add(-1)
		return nil
	}
	_, _ = unix.FcntlInt(uintptr(ends[1]), unix.F_SETPIPE_SZ, pipeBytes) // A smaller pipe only needs more system calls.
	return &Pipe{readEnd: ends[0], writeEnd: ends[1]}
}

// Release ends the use of p. It discards what the socket has not taken.
func (p *Pipe) Release() {
	if p.queuedBytes == 0 {
		idlePipes <- p
		return
	}
	_, _ = unix.Close(p.readEnd), unix.Close(p.writeEnd)
	pipeCount.Add(-1)
}

// canSplice reports whether the process may make the system calls of Send, which a seccomp filter can refuse.
func canSplice() bool {
	source, target := AcquirePipe(), AcquirePipe()
	for _, acquired := range []*Pipe{source, target} {
		if acquired != nil {
			acquired.queuedBytes = 1 // Release closes it.
			defer acquired.Release()
		}
	}
	if source == nil || target == nil {
		return false
	}
	_, queueError := source.queuePages(make([]byte, 1))
	_, spliceError := unix.Splice(source.readEnd, nil, target.writeEnd, nil, 1, unix.SPLICE_F_NONBLOCK)
	return queueError == nil && spliceError == nil
}

// queuePages adds references to the first pages of data to the pipe.
func (p *Pipe) queuePages(data []byte) (count int, err error) {
	vector := unix.Iovec{Base: &data[0]}
	vector.SetLen(min(len(data), pipeBytes/maxSpliceBytes*maxSpliceBytes))
	return unix.Vmsplice(p.writeEnd, []unix.Iovec{vector}, unix.SPLICE_F_NONBLOCK)
}

// Send is writev for a non-blocking TCP socket, but copies no vector that is part of a Buffer. It returns EAGAIN only if it
// has sent nothing. The next call must pass the rest of the same data.
func (p *Pipe) Send(socket int, vectors [][]byte) (sentBytes int, err error) {
	for index, vector := range vectors {
		hasMore := slices.ContainsFunc(vectors[index+1:], func(later []byte) bool { return len(later) > 0 })
		for len(vector) > 0 {
			count, err := p.sendVector(socket, vector, hasMore)
			switch {
			case errors.Is(err, unix.EINTR):
			case errors.Is(err, unix.EAGAIN) && sentBytes > 0:
				return sentBytes, nil
			case err != nil:
				return sentBytes, err
			default:
				sentBytes += count
				vector = vector[count:]
			}
		}
	}
	return sentBytes, nil
}

// sendVector sends the start of vector. With hasMore, a short last packet waits for the next vector.
func (p *Pipe) sendVector(socket int, vector []byte, hasMore bool) (count int, err error) {
	if !Contains(vector) {
		flags := unix.MSG_NOSIGNAL
		if hasMore {
			flags |= unix.MSG_MORE
		}
		return unix.SendmsgN(socket, vector, nil, nil, flags)
	}
	if p.queuedBytes == 0 {
		if count, err = p.queuePages(vector); err != nil {
			return 0, err
		}
		p.queuedBytes = count
	}
	stepBytes := min(p.queuedBytes, maxSpliceBytes)
	flags := unix.SPLICE_F_NONBLOCK
	if stepBytes < maxSpliceBytes && (hasMore || stepBytes < len(vector)) {
		flags |= unix.SPLICE_F_MORE
	}
	splicedBytes, err := unix.Splice(p.readEnd, nil, socket, nil, stepBytes, flags)
	if err != nil {
		return 0, err
	}
	p.queuedBytes -= int(splicedBytes)
	return int(splicedBytes), nil
}
