// Package localcluster runs a cluster of server processes on one machine.
package localcluster

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// stopTimeout is how long Stop waits before it kills a process.
const stopTimeout = 15 * time.Second

// Config describes the processes. Node i listens on the first ports plus i.
type Config struct {
	Executable                      string
	NodeCount, ZoneCount            int
	Host                            string
	FirstHTTPPort, FirstPeerPort    int
	DataDirectory, WitnessDirectory string
	// ServerArguments are appended to the command line of every node.
	ServerArguments []string
}

// Process is one node.
type Process struct {
	Name, URL, LogPath string
	Command            *exec.Cmd
	// Exited is closed when the process has ended.
	Exited chan struct{}
}

// Cluster is a set of running nodes.
type Cluster struct{ Processes []*Process }

// Start starts every node. On Linux the nodes also end if this process is killed.
func Start(config Config) (*Cluster, error) {
	formatAddress := func(port int) string { return net.JoinHostPort(config.Host, strconv.Itoa(port)) }
	seeds := make([]string, config.NodeCount)
	for index := range seeds {
		seeds[index] = formatAddress(config.FirstPeerPort + index)
	}
	environment := os.Environ()
	if coreCount := runtime.GOMAXPROCS(0); config.NodeCount > coreCount {
		// Each process would otherwise keep caches and threads for every core.
		environment = append([]string{"GOMAXPROCS=2"}, environment...)
	}
	cluster := &Cluster{}
	for index, seed := range seeds {
		name, httpAddress := "n"+strconv.Itoa(index+1), formatAddress(config.FirstHTTPPort+index)
		arguments := append([]string{
			"server", "--name", name, "--data-dir", filepath.Join(config.DataDirectory, name), "--witness-dir", config.WitnessDirectory,
			"--http-address", httpAddress, "--peer-address", seed, "--seeds", strings.Join(seeds, ","),
			"--zone", "zone" + strconv.Itoa(1+index%config.ZoneCount),
		}, config.ServerArguments...)
		process := &Process{
			Name: name, URL: "http://" + httpAddress, LogPath: filepath.Join(config.DataDirectory, name+".log"),
			Command: exec.Command(config.Executable, arguments...), Exited: make(chan struct{}),
		}
		process.Command.Env = environment
		if err := process.start(); err != nil {
			cluster.Stop()
			return nil, fmt.Errorf("starting node %s: %w", name, err)
		}
		cluster.Processes = append(cluster.Processes, process)
	}
	return cluster, nil
}

func (p *Process) start() error {
	logFile, err := os.OpenFile(p.LogPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	p.Command.Stdout, p.Command.Stderr, p.Command.SysProcAttr = logFile, logFile, newProcessAttributes()
	started := make(chan error)
	go func() {
		// The parent-death signal fires when the starting thread ends, so that thread must outlive the child.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer close(p.Exited)
		err := p.Command.Start()
		started <- err
		if err == nil {
			_ = p.Command.Wait() // Command.ProcessState holds the result.
		}
	}()
	return <-started
}

// CheckRunning returns an error with the last log line of each node that has ended.
func (c *Cluster) CheckRunning() error {
	var err error
	for _, process := range c.Processes {
		select {
		case <-process.Exited:
			log, _ := os.ReadFile(process.LogPath) // The message is useful without the line.
			text := strings.TrimSpace(string(log))
			err = errors.Join(err, fmt.Errorf("node %s ended (%v): %s", process.Name, process.Command.ProcessState, text[strings.LastIndexByte(text, '\n')+1:]))
		default:
		}
	}
	return err
}

// Stop ends every node and waits for it.
func (c *Cluster) Stop() {
	sendSignal := func(signal os.Signal) {
		for _, process := range c.Processes {
			_ = process.Command.Process.Signal(signal) // It fails only if the process has ended.
		}
	}
	sendSignal(syscall.SIGTERM)
	sendSignal(syscall.SIGCONT)
	timer := time.AfterFunc(stopTimeout, func() { sendSignal(syscall.SIGKILL) })
	defer timer.Stop()
	for _, process := range c.Processes {
		<-process.Exited
	}
}
