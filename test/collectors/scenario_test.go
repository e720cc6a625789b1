//go:build linux

// Package collectors tests unmodified InfluxDB clients and Telegraf against a cluster with faults.
package collectors

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
)

const turbineCount = 20

// scenario passes numbered lines to a collector, a few on every poll.
type scenario struct {
	t         *testing.T
	cluster   *harness.Cluster
	sendLine  func(string)
	start     time.Time
	sentCount int
}

// runScenario requires that every valid line arrives through leader failures, an overload and
// a bad line. startCollector returns the function that passes one line to the collector.
func runScenario(t *testing.T, startCollector func(cluster *harness.Cluster, receiver *harness.Node) func(string)) {
	if testing.Short() {
		t.Skip("starts server processes")
	}
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	receiver := cluster.FindLeader(0)
	s := &scenario{t: t, cluster: cluster, sendLine: startCollector(cluster, receiver), start: time.Now()}
	s.requireAllLines("the start")

	// Telegraf's own parser accepts this line.
	s.sendLines()
	s.sendLine(fmt.Sprint("turbine,_measurement=reserved number=0i ", s.start.UnixNano()))
	s.requireAllLines("a bad line")
	s.waitWhileSending("the bad line is counted and listed", func() error {
		for _, node := range cluster.Nodes {
			listed, _ := node.Get("/api/v1/rejected_lines") // An error leaves it empty.
			if strings.Contains(listed, "_measurement=reserved") && node.ReadMetric(`sensorlog_ingest_rejected_lines_total{cause="name"`) > 0 {
				return nil
			}
		}
		return errors.New("no node has it")
	})

	var uploads []net.Conn
	var nextFill time.Time
	refusedBefore := s.countRefusals()
	s.waitWhileSending("the collector is refused twice", func() error {
		// A node may read the uploads in another order and leave room, and it times them out.
		if time.Now().After(nextFill) {
			for _, node := range cluster.Nodes {
				uploads = append(uploads, fillWriteMemory(t, node)...)
			}
			nextFill = time.Now().Add(5 * time.Second)
		}
		if count := s.countRefusals() - refusedBefore; count < 2 {
			return fmt.Errorf("%v refusals", count)
		}
		return nil
	})
	for _, upload := range uploads {
		upload.Close()
	}
	s.requireAllLines("an overload")

	other := s.findOtherLeader(receiver)
	s.sendLines()
	other.Kill()
	s.requireAllLines("the failure of a leader")
	other.Start()
	s.waitWhileSending("the restarted node is ready", other.CheckReady)

	receiver.Kill()
	restartAt := time.Now().Add(3 * time.Second) // Several flush intervals.
	s.waitWhileSending("the outage ends", func() error {
		if remaining := time.Until(restartAt); remaining > 0 {
			return fmt.Errorf("%v remain", remaining)
		}
		return nil
	})
	receiver.Start()
	s.requireAllLines("the failure of the receiving node")
}

func (s *scenario) sendLines() {
	for range turbineCount {
		s.sendLine(fmt.Sprintf(`turbine,turbine=t%d,id=ns\=3;i\=1001 number=%di,Quality="OK (0x0)" %d`,
			s.sentCount%turbineCount, s.sentCount, s.start.UnixNano()+int64(s.sentCount)))
		s.sentCount++
	}
}

// waitWhileSending keeps the lines coming, as a sensor does. The Go client retries only on a later write.
func (s *scenario) waitWhileSending(description string, check func() error) {
	s.t.Helper()
	s.cluster.WaitUntil(description, func() error {
		s.sendLines()
		return check()
	})
}

// requireAllLines waits until every line that has been sent so far is stored.
func (s *scenario) requireAllLines(event string) {
	s.t.Helper()
	s.sendLines()
	expectedCount, api := s.sentCount, apiclient.New(10*time.Second)
	query := apiclient.Query{Selector: `number{id="ns=3;i=1001"}`, End: s.start.Add(time.Duration(expectedCount))}
	attempt := 0
	s.waitWhileSending("all lines have arrived after "+event, func() error {
		attempt++
		readings, err := api.ReadReadings(s.cluster.Nodes[attempt%len(s.cluster.Nodes)].URL, query)
		if len(readings) != expectedCount {
			return fmt.Errorf("read %d of %d lines, error: %w", len(readings), expectedCount, err)
		}
		for _, reading := range readings {
			if expected := reading.Timestamp - s.start.UnixNano(); reading.Value != expected || reading.Tags["turbine"] != fmt.Sprint("t", expected%turbineCount) {
				s.t.Fatalf("line %d is stored as %+v", expected, reading)
			}
		}
		return nil
	})
	s.t.Logf("%d lines arrived after %s", expectedCount, event)
}

func (s *scenario) countRefusals() (count float64) {
	for _, node := range s.cluster.Nodes {
		count += node.ReadMetric(`sensorlog_ingest_requests_total{protocol="line",result="rejected"`)
	}
	return count
}

// findOtherLeader waits until a node other than excluded leads a shard.
func (s *scenario) findOtherLeader(excluded *harness.Node) (leader *harness.Node) {
	s.waitWhileSending("another node leads a shard", func() error {
		status, err := excluded.Status()
		for _, shard := range status.Shards {
			if shard.Leader != "" && shard.Leader != excluded.Name {
				leader = s.cluster.Node(shard.Leader)
				return nil
			}
		}
		return fmt.Errorf("none does, error: %w", err)
	})
	return leader
}

// fillWriteMemory starts uploads that stall in their body. Each size is half of the previous one, so those
// that the node admits leave no room. They use remote write, so that countRefusals ignores them.
func fillWriteMemory(t *testing.T, node *harness.Node) (uploads []net.Conn) {
	const uploadsPerSize = 4
	for sizeBytes := 32 << 20; sizeBytes >= 4<<10; sizeBytes /= 2 {
		for range uploadsPerSize {
			connection, err := net.Dial("tcp", strings.TrimPrefix(node.URL, "http://"))
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { connection.Close() })
			uploads = append(uploads, connection)
			// The first line of the answer follows the first reservation. Half of sizeBytes makes it grow to sizeBytes.
			fmt.Fprintf(connection, "POST /api/v1/write HTTP/1.1\r\nHost: %s\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n", connection.RemoteAddr(), sizeBytes*3/4)
			if err = connection.SetDeadline(time.Now().Add(harness.Timeout)); err == nil {
				_, err = bufio.NewReader(connection).ReadString('\n')
			}
			if err == nil {
				_, err = connection.Write(make([]byte, sizeBytes/2))
			}
			if err != nil {
				t.Fatal(err)
			}
		}
	}
	return uploads
}
