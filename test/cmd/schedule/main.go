// Command schedule runs tests and CI steps on reserved cores, from one queue that all of its processes share. It needs Linux.
//
//	go test -exec 'go tool schedule' ./...
//	go tool schedule -name NAME -cores COUNT COMMAND [ARGUMENT...]
//
// Each test of a package that imports test/harness is one job with its own process. Any other package, or a command
// with -name, is one job. docs/testing.md describes how jobs are sized and ordered.
package main

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// job is one process and its descendants.
type job struct {
	name    string // The key in costs.txt.
	command []string
	// coreCount fixes the size of the job. If it is 0, the size follows from costs.txt, up to maxCoreCount.
	coreCount, maxCoreCount int
}

func main() {
	log.SetFlags(0)
	log.SetPrefix("schedule: ")
	exitOnSignals()
	name := flag.String("name", "", "run the command as one job with this name, instead of as a test executable")
	coreCount := flag.Int("cores", minLoadCoreCount, "number of cores of the job of -name")
	flag.Parse()
	if flag.NArg() == 0 || *coreCount < 1 {
		log.Fatal("expected a command and its arguments, and at least 1 for -cores")
	}
	jobs := []job{{name: *name, command: flag.Args(), coreCount: *coreCount}}
	if *name == "" {
		var err error
		jobs, err = listTestJobs(flag.Args())
		if err != nil {
			log.Fatal(err)
		}
	}
	isPassed, err := runJobs(jobs)
	if err != nil {
		log.Fatal(err)
	}
	if len(jobs) > 1 {
		printPackageResult(flag.Args(), isPassed)
	}
	if !isPassed {
		os.Exit(1)
	}
}

// exitOnSignals turns a terminating signal into exit status 1, which also kills the jobs.
// For a tool that dies of a signal, go tool exits with status 0, and go test then prints ok.
func exitOnSignals() {
	signals := make(chan os.Signal, 1)
	for _, terminating := range []os.Signal{syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM} {
		if !signal.Ignored(terminating) {
			signal.Notify(signals, terminating)
		}
	}
	go func() { log.Fatalf("signal: %v", <-signals) }()
}

// runJobs starts each job as soon as it has cores, and returns once all have ended.
func runJobs(jobs []job) (isPassed bool, err error) {
	costs, err := parseCosts(recordedCosts)
	if err != nil {
		return false, err
	}
	queue, err := openQueue()
	if err != nil {
		return false, err
	}
	slices.SortStableFunc(jobs, func(a, b job) int {
		return cmp.Compare(estimateDemand(costs, b).priority, estimateDemand(costs, a).priority)
	})
	var running sync.WaitGroup
	var outputMutex sync.Mutex
	isPassed = true
	for _, current := range jobs {
		reserved, err := queue.reserveCores(estimateDemand(costs, current))
		if err != nil {
			return false, err
		}
		running.Go(func() {
			defer reserved.release()
			var output bytes.Buffer
			command := newPinnedCommand(current.command, reserved.cores)
			command.Stdout, command.Stderr = os.Stdout, os.Stderr
			if len(jobs) > 1 { // The lines of concurrent test processes must not interleave.
				command.Stdout, command.Stderr = &output, &output
			}
			err := runAndRecord(current.name, command, reserved.cores)
			outputMutex.Lock()
			defer outputMutex.Unlock()
			fmt.Print(removePackageResult(output.String()))
			if err != nil {
				log.Printf("%s on cores %v: %v", current.name, reserved.cores, err)
				isPassed = false
			}
		})
	}
	queue.leave()
	running.Wait()
	return isPassed, nil
}

func newPinnedCommand(arguments []string, cores []int) *exec.Cmd {
	var coreList []string
	for _, core := range cores {
		coreList = append(coreList, strconv.Itoa(core))
	}
	command := exec.Command("taskset", append([]string{"--cpu-list", strings.Join(coreList, ",")}, arguments...)...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	command.WaitDelay = time.Minute // A leaked process may hold the output pipe.
	return command
}

// runAndRecord appends a line to the file that SENSORLOG_TEST_COSTS names, if it is set. The line has the format of costs.txt, and then the start time and the number of cores.
func runAndRecord(name string, command *exec.Cmd, cores []int) error {
	start := time.Now()
	runErr := command.Run()
	path := os.Getenv("SENSORLOG_TEST_COSTS")
	if path == "" || command.ProcessState == nil {
		return runErr
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer file.Close()
	cpuTime := command.ProcessState.UserTime() + command.ProcessState.SystemTime()
	_, err = fmt.Fprintf(file, "%s %.1f %.1f %s %d\n",
		name, time.Since(start).Seconds(), cpuTime.Seconds(), start.Format(time.TimeOnly), len(cores))
	return cmp.Or(runErr, err)
}
