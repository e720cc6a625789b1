// Command feed measures the change feed on a cluster that is under another load; see docs/benchmarking.md.
//
// It alternates between periods without and with a subscriber. In both it writes probe readings, and it reports the servers'
// CPU time, and the time from each probe's acknowledgment to its arrival.
package main

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/client"
)

const (
	probeField        = "feed_probe"
	probeInterval     = 20 * time.Millisecond
	probeTurbineCount = 50
	// drainTime follows the last probe of a period. A probe that has not arrived by then is missing.
	drainTime = time.Second
)

// readCPUSeconds returns the sum of the nodes' CPU time.
func readCPUSeconds(urls []string) (total float64, err error) {
	for _, url := range urls {
		response, err := http.Get(url + "/metrics")
		if err != nil {
			return 0, err
		}
		seconds, err := 0.0, errors.New(url+" has no metric process_cpu_seconds_total")
		for lines := bufio.NewScanner(response.Body); lines.Scan(); {
			if text, isFound := strings.CutPrefix(lines.Text(), "process_cpu_seconds_total "); isFound {
				seconds, err = strconv.ParseFloat(text, 64)
			}
		}
		response.Body.Close()
		if total += seconds; err != nil {
			return 0, err
		}
	}
	return total, nil
}

// period is one measurement. Probes are identified by their timestamps.
type period struct {
	mutex                             sync.Mutex
	acknowledgmentTimes, arrivalTimes map[int64]time.Time
	readingCount, repeatedProbeCount  int
}

func (p *period) writeProbes(ctx context.Context, cluster *client.Client, duration time.Duration) {
	var writers sync.WaitGroup
	for number, end := 0, time.Now().Add(duration); time.Now().Before(end); number++ {
		writers.Go(func() {
			var batch client.Batch
			timestamp, name := time.Now(), fmt.Sprint("probe", number%probeTurbineCount)
			source, err := client.NewSource("", "probe", map[string]string{"farm": name, "turbine": name})
			if err = errors.Join(err, batch.Add(source, timestamp, client.Float(probeField, 1)), cluster.Write(ctx, &batch)); err != nil {
				log.Fatal(err)
			}
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.acknowledgmentTimes[timestamp.UnixNano()] = time.Now()
		})
		time.Sleep(probeInterval)
	}
	writers.Wait()
}

func (p *period) readFeed(ctx context.Context, cluster *client.Client, selector string, signalStart func()) {
	subscription := client.Subscription{Selectors: []string{selector, probeField}, Cursor: client.CursorNow, Follow: true}
	for change, err := range cluster.Changes(ctx, subscription) {
		switch {
		case err != nil && ctx.Err() == nil:
			log.Fatal(err)
		case change.Type == client.ChangeCursor:
			signalStart()
		case change.Field != probeField:
			p.readingCount++
		case p.arrivalTimes[change.Time.UnixNano()].IsZero():
			p.arrivalTimes[change.Time.UnixNano()] = time.Now()
		default:
			p.repeatedProbeCount++
		}
	}
}

func (p *period) describeDelays() string {
	var delays []time.Duration
	for timestamp, acknowledgmentTime := range p.acknowledgmentTimes {
		if arrivalTime, hasArrived := p.arrivalTimes[timestamp]; hasArrived {
			delays = append(delays, max(0, arrivalTime.Sub(acknowledgmentTime)).Round(100*time.Microsecond))
		}
	}
	if slices.Sort(delays); len(delays) == 0 {
		return "no probe has arrived"
	}
	return fmt.Sprintf("p50 %v, p99 %v, max %v; of %d probes, %d missing and %d repeated", delays[len(delays)/2], delays[len(delays)*99/100], delays[len(delays)-1],
		len(p.acknowledgmentTimes), len(p.acknowledgmentTimes)-len(delays), p.repeatedProbeCount)
}

func measurePeriod(cluster *client.Client, urls []string, selector string, duration time.Duration) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	p := &period{acknowledgmentTimes: map[int64]time.Time{}, arrivalTimes: map[int64]time.Time{}}
	var subscriber sync.WaitGroup
	if selector != "" {
		started := make(chan struct{})
		subscriber.Go(func() { p.readFeed(ctx, cluster, selector, sync.OnceFunc(func() { close(started) })) })
		<-started
	}
	startTime := time.Now()
	startSeconds, startErr := readCPUSeconds(urls)
	p.writeProbes(ctx, cluster, duration)
	time.Sleep(drainTime)
	endSeconds, endErr := readCPUSeconds(urls)
	elapsedSeconds := time.Since(startTime).Seconds()
	cancel()
	subscriber.Wait()
	summary := "no subscriber"
	if selector != "" {
		summary = fmt.Sprintf("%.2f M readings/s; %s", float64(p.readingCount)/elapsedSeconds/1e6, p.describeDelays())
	}
	fmt.Printf("%.3f server cores; %s\n", (endSeconds-startSeconds)/elapsedSeconds, summary)
	return errors.Join(startErr, endErr)
}

func main() {
	urlList := flag.String("url", "http://127.0.0.1:8086", "the URLs of all nodes, comma-separated")
	selector := flag.String("selector", `{__name__!=""}`, "the series of the subscriber")
	duration := flag.Duration("period", 20*time.Second, "the length of each period")
	pairCount := flag.Int("pairs", 3, "the number of periods of each kind")
	flag.Parse()
	urls := strings.Split(*urlList, ",")
	cluster, err := client.New(client.Config{URLs: urls, OnError: func(err error) { log.Print(err) }})
	for index := 0; index < 2**pairCount && err == nil; index++ {
		err = measurePeriod(cluster, urls, []string{"", *selector}[index%2], *duration)
	}
	if err != nil {
		log.Fatal(err)
	}
}
