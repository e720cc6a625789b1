package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/client"
	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
)

func TestAlarmSeesLateReadingsAcrossRestarts(t *testing.T) {
	cluster := harness.Start(t, harness.Options{Shards: 4})
	connection, err := client.New(client.Config{URLs: cluster.URLs()})
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	writeReading := func(turbine string, value float64, unixSeconds int64) {
		line := fmt.Sprintf("turbine,turbine=%s temperature=%v,power=2000 %d000000000", turbine, value, unixSeconds)
		cluster.WaitUntil("the write of "+line+" is acknowledged", func() error {
			if result := apiclient.New(harness.Timeout).Write(cluster.Nodes[0].URL, apiclient.WriteRequest{Body: []byte(line), BatchID: strings.ReplaceAll(line, " ", "_")}); result.Status != http.StatusNoContent {
				return fmt.Errorf("the result is %+v", result)
			}
			return nil
		})
	}
	cursorPath := filepath.Join(t.TempDir(), "cursor")
	// runAlarm starts the alarm, calls meanwhile, and ends the alarm once it has printed expected.
	runAlarm := func(meanwhile func(), expected string) {
		ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
		defer cancel()
		reader, writer := io.Pipe()
		go func() {
			err := (&alarm{selector: "temperature", limit: 90, cursorPath: cursorPath, output: writer}).watchReadings(ctx, connection)
			writer.CloseWithError(err)
		}()
		cluster.WaitUntil("the alarm has a cursor", func() error { _, err := os.Stat(cursorPath); return err })
		meanwhile()
		lines := bufio.NewScanner(reader)
		for lines.Scan() && lines.Text() != expected {
			if strings.Contains(lines.Text(), "normal") || strings.Contains(lines.Text(), "power") {
				t.Errorf("the alarm printed %q", lines.Text())
			}
		}
		if lines.Text() != expected {
			t.Fatalf("the alarm ended with %v, expected the line %q", lines.Err(), expected)
		}
		cancel()
		if _, err := io.Copy(io.Discard, reader); !errors.Is(err, context.Canceled) {
			t.Fatalf("the alarm ended with %v, expected %v", err, context.Canceled)
		}
	}

	runAlarm(func() {
		writeReading("normal", 90, 1700003600)
		writeReading("t1", 60, 1700003600)
		writeReading("t1", 95.5, 1700000000) // It arrives after a radio outage.
	}, "ALARM t1 temperature = 95.5 at 2023-11-14T22:13:20Z")

	writeReading("t2", 91, 1700000000) // The alarm is down.
	runAlarm(func() {}, "ALARM t2 temperature = 91 at 2023-11-14T22:13:20Z")

	runAlarm(func() {
		cluster.KillAll()
		cluster.StartStoppedNodes()
		writeReading("t1", 120, 1700003600) // A correction.
	}, "ALARM t1 temperature = 120 at 2023-11-14T23:13:20Z")
}
