package harness

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// Node is one server: its addresses, its directories and at most one process.
type Node struct {
	Name          string
	URL           string // Base URL of the HTTP API.
	PeerAddress   string // The address that peers dial; a proxy's if Options.Proxies is set.
	DataDirectory string
	LogPath       string   // Receives stdout and stderr of every process of this node.
	Flags         []string // Further flags, used from the next Start.

	cluster          *Cluster
	witnessDirectory string
	httpAddress      string
	listenAddress    string
	process          atomic.Pointer[process]
}

type process struct {
	command      *exec.Cmd
	logOffset    int
	exited       chan struct{}
	exitExpected atomic.Bool
	stopProxy    func()
}

// Start starts the node's process, with further environment variables given as
// NAME=value. It does not wait for readiness.
func (n *Node) Start(environment ...string) {
	n.cluster.t.Helper()
	n.startProcess(false, environment)
}

// StartExpectingExit is Start for a process that may exit by itself, such as
// one with SENSORLOG_FAILPOINT set.
func (n *Node) StartExpectingExit(environment ...string) {
	n.cluster.t.Helper()
	n.startProcess(true, environment)
}

func (n *Node) startProcess(exitExpected bool, environment []string) {
	c := n.cluster
	c.t.Helper()
	if n.IsRunning() {
		c.t.Fatalf("%s is already running", n.Name)
	}
	c.requireNoError(os.MkdirAll(n.witnessDirectory, 0o700))
	logFile, err := os.OpenFile(n.LogPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	c.requireNoError(err)
	defer func() { _ = logFile.Close() }()

	arguments := []string{
		"server", "--name", n.Name, "--data-dir", n.DataDirectory, "--witness-dir", n.witnessDirectory,
		"--http-address", n.httpAddress, "--peer-address", n.listenAddress, "--seeds", strings.Join(c.seeds, ","),
		"--shards", strconv.Itoa(c.options.Shards), "--memory-limit", c.options.MemoryLimit,
	}
	if c.options.Backup != "" {
		arguments = slices.Replace(arguments, 0, 1, "restore", c.options.Backup)
	}
	if c.options.Proxies {
		arguments = append(arguments, "--advertise-peer-address", n.PeerAddress)
	}
	if c.options.TLS {
		arguments = append(arguments, "--tls-dir", c.tlsDirectory)
	}
	command := exec.Command(c.binary, slices.Concat(arguments, c.options.Flags, n.Flags)...)
	command.Env = slices.Concat(os.Environ(), c.options.Environment, environment)
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	current := &process{command: command, logOffset: len(n.ReadLog()), exited: make(chan struct{})}
	current.exitExpected.Store(exitExpected)

	started := make(chan error)
	go func() {
		// Pdeathsig fires when the parent thread exits, so that thread must outlive the child.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer close(current.exited)
		err := command.Start()
		if err != nil {
			started <- err
			return
		}
		n.process.Store(current)
		current.stopProxy = c.network.serve(n)
		started <- nil
		err = command.Wait()
		current.stopProxy()
		if !current.exitExpected.Load() {
			c.t.Errorf("%s exited unexpectedly (%v):\n%s", n.Name, err, n.readCrashReport())
		}
	}()
	c.requireNoError(<-started)
}

// IsRunning reports whether the node has a process, paused or not.
func (n *Node) IsRunning() bool {
	current := n.process.Load()
	if current == nil {
		return false
	}
	select {
	case <-current.exited:
		return false
	default:
		return true
	}
}

// PID returns the ID of the node's latest process.
func (n *Node) PID() int { return n.process.Load().command.Process.Pid }

// ExitState returns how the latest process ended. The node must not be running.
func (n *Node) ExitState() *os.ProcessState { return n.process.Load().command.ProcessState }

// Kill sends SIGKILL and waits for the exit. A stopped node is left as it is.
func (n *Node) Kill() {
	n.sendKill()
	if current := n.process.Load(); current != nil {
		<-current.exited
	}
}

func (n *Node) sendKill() {
	if current := n.process.Load(); current != nil {
		current.exitExpected.Store(true)
		n.sendSignal(syscall.SIGKILL)
	}
}

// Stop sends SIGTERM and requires a clean exit.
func (n *Node) Stop() {
	t := n.cluster.t
	t.Helper()
	current := n.process.Load()
	current.exitExpected.Store(true)
	n.sendSignal(syscall.SIGTERM)
	n.Resume()
	select {
	case <-current.exited:
	case <-time.After(Timeout):
		t.Fatalf("%s is still running %v after SIGTERM", n.Name, Timeout)
	}
	if state := n.ExitState(); !state.Success() {
		t.Fatalf("%s ended with %v after SIGTERM:\n%s", n.Name, state, n.readCrashReport())
	}
}

// Restart kills the node and starts it again with its disk and witness.
func (n *Node) Restart() {
	n.cluster.t.Helper()
	n.Kill()
	n.Start()
}

// Pause suspends the process with SIGSTOP.
func (n *Node) Pause() { n.sendSignal(syscall.SIGSTOP) }

// PauseAndWait returns once the process is suspended, so that its files no longer change.
func (n *Node) PauseAndWait() {
	n.cluster.t.Helper()
	n.Pause()
	n.cluster.WaitUntil(n.Name+" is paused", n.checkPaused)
}

// Resume continues a paused process.
func (n *Node) Resume() { n.sendSignal(syscall.SIGCONT) }

func (n *Node) sendSignal(signal syscall.Signal) {
	if current := n.process.Load(); current != nil {
		// The only possible error is that the process has exited, which is reported elsewhere.
		_ = current.command.Process.Signal(signal)
	}
}

// PowerOff kills the node and deletes its witness, as a power loss does.
// Unsynced writes survive, because the page cache does.
func (n *Node) PowerOff() {
	n.cluster.t.Helper()
	n.Kill()
	n.cluster.requireNoError(os.RemoveAll(n.witnessDirectory))
}

// Reboot is PowerOff followed by Start.
func (n *Node) Reboot() {
	n.cluster.t.Helper()
	n.PowerOff()
	n.Start()
}

// WipeDisk kills the node and deletes its data directory. The witness remains.
func (n *Node) WipeDisk() {
	n.cluster.t.Helper()
	n.Kill()
	n.cluster.requireNoError(os.RemoveAll(n.DataDirectory))
}

// DiskCopy is a crash-consistent copy of a data directory.
type DiskCopy struct{ directory, witnessDirectory string }

// CopyDisk copies the data directory. A running node is paused during the copy
// and resumed afterwards.
func (n *Node) CopyDisk() DiskCopy {
	c := n.cluster
	c.t.Helper()
	directory, err := os.MkdirTemp(c.directory, n.Name+"-copy-")
	c.requireNoError(err)
	if n.IsRunning() {
		n.PauseAndWait()
		defer n.Resume()
	}
	c.requireNoError(os.MkdirAll(n.DataDirectory, 0o700)) // A node that has just started may not have created it.
	c.requireNoError(os.CopyFS(directory, os.DirFS(n.DataDirectory)))
	return DiskCopy{directory: directory}
}

// LeaveHost kills the node and returns its disk and witness as they remain on a
// former host. The node's next process has the same data and no witness.
func (n *Node) LeaveHost() DiskCopy {
	n.cluster.t.Helper()
	n.Kill()
	diskCopy := n.CopyDisk()
	diskCopy.witnessDirectory = filepath.Join(n.cluster.witnessDirectory, filepath.Base(diskCopy.directory))
	n.cluster.requireNoError(os.Rename(n.witnessDirectory, diskCopy.witnessDirectory))
	return diskCopy
}

// RestoreDisk kills the node and replaces its data directory with diskCopy,
// which it consumes. The witness remains, unless diskCopy is from LeaveHost.
func (n *Node) RestoreDisk(diskCopy DiskCopy) {
	n.cluster.t.Helper()
	n.WipeDisk()
	n.cluster.requireNoError(os.Rename(diskCopy.directory, n.DataDirectory))
	if diskCopy.witnessDirectory != "" {
		n.PowerOff()
		n.cluster.requireNoError(os.Rename(diskCopy.witnessDirectory, n.witnessDirectory))
	}
}

// ReadLog returns the output of all of the node's processes.
func (n *Node) ReadLog() string {
	content, err := os.ReadFile(n.LogPath)
	if err != nil {
		return err.Error()
	}
	return string(content)
}

// ReadProcessLog returns the output of the node's latest process.
func (n *Node) ReadProcessLog() string { return n.ReadLog()[n.process.Load().logOffset:] }

func (n *Node) readLogTail(lineCount int) string {
	lines := strings.Split(n.ReadLog(), "\n")
	return strings.Join(lines[max(0, len(lines)-lineCount):], "\n")
}

// readCrashReport returns the start of the last panic, or else the end of the log.
func (n *Node) readCrashReport() string {
	log := n.ReadLog()
	if start := max(strings.LastIndex(log, "\npanic: "), strings.LastIndex(log, "\nfatal error: ")); start >= 0 {
		return log[start:min(len(log), start+4000)]
	}
	return n.readLogTail(20)
}
