package system

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
	"github.com/juniper-grid/sensorlog/test/load"
)

// rawClient sends pipelined requests in random fragments, reads slowly, and ends its connections in every way.
// Each of its writes replaces the values of one series, and the read that follows it must show them.
type rawClient struct {
	cluster *harness.Cluster
	random  *rand.Rand
	name    string
	version int
	// comparedCount is shared by all clients.
	comparedCount *atomic.Int64
}

func (c *rawClient) formatRequest(method, target, body string) string {
	return fmt.Sprintf("%s %s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", method, target, c.cluster.Credentials.Token, len(body), body)
}

func (c *rawClient) formatLines(field string, lineCount int) string {
	var lines strings.Builder
	for index := range lineCount {
		fmt.Fprintf(&lines, "raw,turbine=%s %s=%di %d\n", c.name, field, c.version, 1700000000000000000+index)
	}
	return lines.String()
}

func (c *rawClient) pauseRandomly() {
	time.Sleep(time.Duration(c.random.Int64N(int64([]time.Duration{1, time.Millisecond, 12 * time.Millisecond}[c.random.IntN(3)]))))
}

func (c *rawClient) sendFragments(connection net.Conn, text string) (err error) {
	for len(text) > 0 && err == nil {
		size := min(len(text), 1+c.random.IntN([]int{200, len(text), 8 * len(text), 8 * len(text)}[c.random.IntN(4)]))
		_, err = io.WriteString(connection, text[:size])
		text = text[size:]
		c.pauseRandomly()
	}
	return err
}

func (c *rawClient) receiveResponse(reader *bufio.Reader) (status int, body string, err error) {
	response, err := http.ReadResponse(reader, nil)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	var received strings.Builder
	for err == nil {
		_, err = io.CopyN(&received, response.Body, 64<<10)
		c.pauseRandomly()
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return response.StatusCode, received.String(), err
}

// exchangeRequests sends a write and a read without waiting, and with isLast then closes the sending direction.
func (c *rawClient) exchangeRequests(connection net.Conn, reader *bufio.Reader, isLast bool) (isReusable bool, err error) {
	c.version++
	lineCount := []int{1, 1, 30, 10_000}[c.random.IntN(4)]
	field := fmt.Sprint("value", c.version)
	lines := c.formatLines(field, lineCount)
	selector := url.QueryEscape(fmt.Sprintf("%s{turbine=%q}", field, c.name))
	err = c.sendFragments(connection, c.formatRequest("POST", "/write", lines)+c.formatRequest("GET", "/api/v1/readings?format=line&match[]="+selector, ""))
	if err == nil && isLast {
		err = connection.(interface{ CloseWrite() error }).CloseWrite()
	}
	writeStatus, _, writeErr := c.receiveResponse(reader)
	if writeStatus == http.StatusServiceUnavailable {
		return false, nil
	}
	readStatus, body, readErr := c.receiveResponse(reader)
	if writeStatus == http.StatusNoContent && (readStatus == http.StatusServiceUnavailable || isLast && readErr != nil && !errors.Is(readErr, os.ErrDeadlineExceeded)) {
		return false, nil // As in net/http, the end of the input may cancel a query.
	}
	err = errors.Join(err, writeErr, readErr)
	if err != nil || writeStatus != http.StatusNoContent || body != lines {
		return false, fmt.Errorf("%s: %d lines got the statuses %d and %d, and %d bytes of %d: %.200q (error: %w)",
			c.name, lineCount, writeStatus, readStatus, len(body), len(lines), body, err)
	}
	c.comparedCount.Add(1)
	return true, nil
}

func (c *rawClient) runConnection() error {
	address, err := url.Parse(c.cluster.Nodes[c.random.IntN(len(c.cluster.Nodes))].URL)
	if err != nil {
		return err
	}
	socket, err := net.Dial("tcp", address.Host)
	if err != nil {
		return err
	}
	defer socket.Close()
	_ = socket.SetDeadline(time.Now().Add(harness.Timeout)) // Without it a hang ends with the test's timeout.
	connection := socket
	if config := c.cluster.Credentials.TLS.Clone(); config != nil {
		config.ServerName = address.Hostname()
		connection = tls.Client(socket, config)
	}
	reader := bufio.NewReader(connection)
	for {
		ending := c.random.IntN(8)
		if ending < 2 { // The upload lacks its last line, and ends with a reset or a close.
			request := c.formatRequest("POST", "/write", c.formatLines("truncated", 2+c.random.IntN(2000)))
			_ = c.sendFragments(connection, request[:strings.LastIndex(request, "raw,")]) // The node may refuse it early.
			return socket.(*net.TCPConn).SetLinger(-ending)
		}
		isReusable, err := c.exchangeRequests(connection, reader, ending == 2)
		if !isReusable || ending == 2 {
			return err
		}
	}
}

// TestConnectionsThatStallAndEndAnywhere runs under load, so that the nodes poll their clients at intervals and reuse descriptors quickly.
func TestConnectionsThatStallAndEndAnywhere(t *testing.T) {
	// The workload's operations come at a fixed rate, and a fast machine would end before there are enough to check.
	const minDuration = 10 * time.Second
	t.Parallel()
	for _, usesTLS := range []bool{false, true} {
		t.Run(fmt.Sprint("TLS=", usesTLS), func(t *testing.T) {
			runInParallel(t)
			seed := uint64(readIntegerSetting(t, "SENSORLOG_TEST_SEED", 1))
			connectionCount := 6 * readIntegerSetting(t, "SENSORLOG_TEST_ROUNDS", 1)
			cluster := harness.Start(t, harness.Options{TLS: usesTLS})
			w := startWorkload(t, cluster, load.Options{Seed: seed, TicksPerBatch: 8})
			var clients sync.WaitGroup
			var comparedCount atomic.Int64
			for index := range uint64(32) {
				c := &rawClient{cluster: cluster, random: rand.New(rand.NewPCG(seed, index)), name: fmt.Sprint("raw", index), comparedCount: &comparedCount}
				clients.Go(func() {
					for count := 0; count < connectionCount || w.recorder.Now() < minDuration; count++ {
						err := c.runConnection()
						if err != nil {
							t.Error(err)
							return
						}
					}
				})
			}
			clients.Wait()
			t.Logf("%d answers were compared", comparedCount.Load())
			if comparedCount.Load() < 20 {
				t.Error("too few answers were compared to check anything")
			}
			w.finishAndVerify()
			stored, err := cluster.Credentials.NewClient(harness.Timeout).ReadLatest(cluster.Nodes[0].URL, apiclient.Query{Selector: "truncated"})
			if err != nil || len(stored) > 0 {
				t.Errorf("truncated uploads have stored %+v with the error %v, expected nothing", stored, err)
			}
		})
	}
}
