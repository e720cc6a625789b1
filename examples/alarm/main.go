// Command alarm prints each reading above a limit, however late it arrives. docs/changes.md explains it.
//
//	go run ./examples/alarm --selector gear_bearing_temp --limit 90 --cursor-file alarm.cursor
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"log"
	"os"
	"os/signal"
	"strings"
	"time"

	"github.com/juniper-grid/sensorlog/client"
)

type alarm struct {
	selector, cursorPath string
	limit                float64
	output               io.Writer
}

// watchReadings runs until ctx ends. After a restart it may repeat an alarm, but it misses none.
func (a *alarm) watchReadings(ctx context.Context, cluster *client.Client) error {
	saved, err := os.ReadFile(a.cursorPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	subscription := client.Subscription{Selectors: []string{a.selector}, Cursor: cmp.Or(string(saved), client.CursorNow), Follow: true}
	for change, err := range cluster.Changes(ctx, subscription) {
		if err == nil && change.Type == client.ChangeReading && exceedsLimit(change.Value, a.limit) {
			_, err = fmt.Fprintf(a.output, "ALARM %s %s = %v at %s\n", change.Source["turbine"], change.Field, change.Value, change.Time.UTC().Format(time.RFC3339))
		}
		if err == nil && change.Type == client.ChangeCursor { // Every alarm before it has been printed.
			err = a.saveCursor(change.Cursor)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func exceedsLimit(value any, limit float64) bool {
	switch number := value.(type) {
	case float64:
		return number > limit
	case int64:
		return float64(number) > limit
	case uint64:
		return float64(number) > limit
	}
	return false
}

// saveCursor replaces the file atomically. An empty one after a power loss would skip readings.
func (a *alarm) saveCursor(cursor string) error {
	file, err := os.Create(a.cursorPath + ".new")
	if err != nil {
		return err
	}
	_, err = file.WriteString(cursor)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), a.cursorPath)
}

func run() error {
	watched := &alarm{output: os.Stdout}
	urls := flag.String("url", "http://127.0.0.1:8086", "node URLs, comma-separated")
	flag.StringVar(&watched.selector, "selector", "gear_bearing_temp", "the series to watch")
	flag.Float64Var(&watched.limit, "limit", 90, "the greatest value that raises no alarm")
	flag.StringVar(&watched.cursorPath, "cursor-file", "alarm.cursor", "the file that keeps the position in the feed")
	flag.Parse()
	cluster, err := client.New(client.Config{URLs: strings.Split(*urls, ","), Token: os.Getenv("SENSORLOG_TOKEN"), OnError: func(err error) { log.Print(err) }})
	if err != nil {
		return err
	}
	defer cluster.Close()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if err := watched.watchReadings(ctx, cluster); ctx.Err() == nil {
		return err
	}
	return nil
}

func main() {
	if err := run(); err != nil {
		log.Fatal(err)
	}
}
