package harness

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// checkPaused returns an error until every thread of the node has stopped, and
// so has no system call in progress.
func (n *Node) checkPaused() error {
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", n.PID()))
	if err != nil {
		return err
	}
	for _, path := range paths {
		stat, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if state := stat[bytes.LastIndexByte(stat, ')')+2]; state != 'T' {
			return fmt.Errorf("%s has state %c", path, state)
		}
	}
	return nil
}

// socketOwners finds the nodes that own sockets. Concurrent lookups share one scan of /proc. With a
// scan for each, a burst of connections would slow the proxies, and the timeouts would cause the next burst.
type socketOwners struct {
	mutex     sync.Mutex
	scanStart time.Time
	byTarget  map[string]*Node // The keys are the targets of the links in /proc/PID/fd.
}

// findOwner returns nil if none of the nodes has the socket open.
func (s *socketOwners) findOwner(inode uint32, nodes []*Node) *Node {
	callTime, target := time.Now(), fmt.Sprintf("socket:[%d]", inode)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byTarget[target] != nil || s.scanStart.After(callTime) {
		return s.byTarget[target]
	}
	s.scanStart, s.byTarget = time.Now(), map[string]*Node{}
	for _, node := range nodes {
		if !node.IsRunning() {
			continue
		}
		directory := fmt.Sprintf("/proc/%d/fd", node.PID())
		descriptors, _ := os.ReadDir(directory) // A process that has exited owns no socket.
		for _, descriptor := range descriptors {
			linkTarget, _ := os.Readlink(filepath.Join(directory, descriptor.Name())) // The descriptor may have been closed.
			s.byTarget[linkTarget] = node
		}
	}
	return s.byTarget[target]
}

// findDialerInode returns the inode of the socket at the other end of an
// accepted loopback connection. The layouts are those of sock_diag(7).
func findDialerInode(accepted net.Conn) (uint32, error) {
	const (
		requestBytes   = unix.NLMSG_HDRLEN + 56 // struct inet_diag_req_v2
		socketIDOffset = unix.NLMSG_HDRLEN + 8  // inet_diag_req_v2.id
		inodeOffset    = unix.NLMSG_HDRLEN + 68 // inet_diag_msg.idiag_inode
	)
	source, destination := accepted.RemoteAddr().(*net.TCPAddr), accepted.LocalAddr().(*net.TCPAddr)
	request := make([]byte, requestBytes)
	binary.NativeEndian.PutUint32(request, requestBytes)
	binary.NativeEndian.PutUint16(request[4:], unix.SOCK_DIAG_BY_FAMILY)
	binary.NativeEndian.PutUint16(request[6:], unix.NLM_F_REQUEST)
	request[unix.NLMSG_HDRLEN], request[unix.NLMSG_HDRLEN+1] = unix.AF_INET, unix.IPPROTO_TCP
	socketID := request[socketIDOffset:]
	binary.BigEndian.PutUint16(socketID, uint16(source.Port))
	binary.BigEndian.PutUint16(socketID[2:], uint16(destination.Port))
	copy(socketID[4:], source.IP.To4())
	copy(socketID[20:], destination.IP.To4())
	binary.NativeEndian.PutUint64(socketID[40:], ^uint64(0)) // INET_DIAG_NOCOOKIE

	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, fmt.Errorf("open a sock_diag socket: %w", err)
	}
	netlink := os.NewFile(uintptr(descriptor), "sock_diag")
	defer func() { _ = netlink.Close() }()
	if _, err := netlink.Write(request); err != nil {
		return 0, err
	}
	response := make([]byte, 1024)
	if _, err := netlink.Read(response); err != nil {
		return 0, err
	}
	if binary.NativeEndian.Uint16(response[4:]) != unix.SOCK_DIAG_BY_FAMILY {
		return 0, fmt.Errorf("sock_diag found no socket from %v to %v", source, destination)
	}
	return binary.NativeEndian.Uint32(response[inodeOffset:]), nil
}
