package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"time"
)

type changesCommand struct {
	clientFlags
	Selectors  []string `arg:"" name:"selector" sep:"none" help:"Series selectors, such as 'power{turbine=\"t00412\"}'. '{__name__!=\"\"}' selects everything."`
	Cursor     string   `help:"Where to start: now, snapshot for all stored data first, or the cursor of an earlier run."`
	CursorFile string   `type:"path" placeholder:"FILE" help:"Keep the last printed cursor in this file. Once it exists, it replaces --cursor."`
	Follow     bool     `help:"Keep printing new changes, and reconnect after failures."`
	Step       string   `help:"Print the changed buckets of this length instead: a duration such as 1d, or day, week, month or year."`
	Offset     string   `help:"Shift of the buckets from the Unix epoch."`
	TimeZone   string   `help:"IANA time zone of calendar steps (default: UTC)."`
	MaxGap     string   `help:"With --step, the --max-gap of the queries that read the buckets. Adds the neighboring buckets that a reading covers."`
	EndField   string   `help:"With --step, the --end-field of the states that are read from the buckets. Adds the buckets from each change until now."`
	Precision  string   `enum:"ns,us,ms,s" default:"ns" help:"Unit of the timestamps: one of ${enum}."`
}

func (*changesCommand) Help() string {
	return formatExamples(
		`sensorlog changes '{farm="f003"}' --cursor now --follow`,
		`sensorlog changes power --cursor snapshot --cursor-file report.cursor --step 1d --max-gap 10m`,
	)
}

const (
	changesRetryDelay = time.Second
	// maxChangesSilence exceeds the time for which a node waits for a shard.
	maxChangesSilence = 20 * time.Second
	// cursorSaveInterval limits the syncs of --cursor-file.
	cursorSaveInterval = time.Second
)

// localError is a failure of the output or of --cursor-file, which no other node can repair.
type localError struct{ error }

func (c *changesCommand) Run(ctx context.Context) error {
	if err := c.loadCursor(); err != nil {
		return err
	}
	for {
		err := c.printAnswer(ctx)
		if _, isLocal := errors.AsType[localError](err); isLocal {
			return err
		}
		if saveErr := c.saveCursor(); saveErr != nil || c.Follow && ctx.Err() != nil {
			return saveErr
		}
		if !c.Follow || isRefusal(err) {
			return err
		}
		fmt.Fprintf(os.Stderr, "Reconnecting: %v\n", err)
		c.URL = append(c.URL[1:], c.URL[0])
		select {
		case <-time.After(changesRetryDelay):
		case <-ctx.Done():
			return nil
		}
	}
}

func (c *changesCommand) loadCursor() error {
	if c.CursorFile != "" {
		if saved, err := os.ReadFile(c.CursorFile); err == nil {
			c.Cursor = strings.TrimSpace(string(saved))
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if c.Cursor == "" {
		return errors.New("--cursor is missing, expected now, snapshot for all stored data first, or the cursor of an earlier run")
	}
	if len(c.URL) == 0 {
		return errors.New("--url is empty")
	}
	return nil
}

func (c *changesCommand) saveCursor() error {
	if c.CursorFile == "" || c.Cursor == "now" || c.Cursor == "snapshot" {
		return nil
	}
	file, err := createOutputFile(c.CursorFile)
	if err != nil {
		return err
	}
	// The cursor must not outlast the lines before it.
	if _, err = fmt.Fprintln(file, c.Cursor); err == nil {
		err = syncContent(os.Stdout)
	}
	if err != nil {
		return errors.Join(err, file.discard())
	}
	return file.commit(true)
}

// printAnswer prints the whole lines of one answer. c.Cursor follows the cursors that have been printed.
func (c *changesCommand) printAnswer(ctx context.Context) (err error) {
	form := url.Values{
		"match[]": c.Selectors, "cursor": {c.Cursor}, "follow": {strconv.FormatBool(c.Follow)},
		"step": {c.Step}, "offset": {c.Offset}, "time_zone": {c.TimeZone}, "max_gap": {c.MaxGap}, "precision": {c.Precision},
	}
	if c.EndField != "" {
		form.Set("end_field", c.EndField)
	}
	body, err := c.sendWatchedRequest(ctx, http.MethodPost, "/api/v1/changes", form, 0, newRequestWatch(maxChangesSilence))
	if err != nil {
		return err
	}
	defer body.Close()
	input, output := bufio.NewReaderSize(body, 64<<10), bufio.NewWriterSize(os.Stdout, 64<<10)
	defer output.Flush() //nolint:errcheck // The lines after the last cursor are repeated by the next run.
	var saveTime time.Time
	for {
		line, err := input.ReadBytes('\n')
		if errors.Is(err, io.EOF) && !c.Follow {
			return nil
		} else if err != nil {
			return fmt.Errorf("the feed is interrupted: %w", err)
		}
		var event struct{ Type, Cursor, Message string }
		if bytes.HasPrefix(line, []byte(`{"type":"cursor"`)) || bytes.HasPrefix(line, []byte(`{"type":"error"`)) {
			err = json.Unmarshal(line, &event)
		}
		if err != nil || event.Type == "error" {
			return errors.Join(err, fmt.Errorf("the feed is interrupted: %s", event.Message))
		}
		if _, err = output.Write(line); err == nil && event.Type == "cursor" {
			if c.Cursor, err = event.Cursor, output.Flush(); err == nil && time.Since(saveTime) >= cursorSaveInterval {
				saveTime, err = time.Now(), c.saveCursor()
			}
		}
		if err != nil {
			return localError{err}
		}
	}
}
