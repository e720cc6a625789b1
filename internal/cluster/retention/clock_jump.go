package retention

import (
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// clockWatch bounds the only clock of a cluster by the running time that the node has measured since an operator last
// confirmed that clock, or several clocks agreed. It stores its reading in a file, so a restart cannot hide a jump.
// It is safe for concurrent use.
type clockWatch struct {
	config *Config

	mutex     sync.Mutex
	trusted   clockReading // Zero until the first use.
	isUnsaved bool         // measureTime has advanced trusted since the last write.
}

// clockReading states that the true time was at least Time when the machine had the given uptime.
type clockReading struct {
	Time   time.Time     `json:"time"`
	BootID string        `json:"boot_id"`
	Uptime time.Duration `json:"uptime_ns"`
	// IsPrecise means that Time is also an upper bound, within maxDeletionClockError: several clocks agreed that closely in this boot.
	IsPrecise bool `json:"is_precise,omitempty"`
}

// trust takes agreed as right.
func (w *clockWatch) trust(agreed clusterTime) error {
	bootID, uptime, err := w.config.ReadUptime()
	if err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.trusted = clockReading{agreed.now, bootID, uptime, agreed.isPrecise && agreed.source == severalClocks}
	return w.writeFile()
}

// measureTime returns a lower bound of the true time. Without a stored reading, it starts from initial, and fails if that is zero.
func (w *clockWatch) measureTime(initial time.Time) (clockReading, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	bootID, uptime, err := w.config.ReadUptime()
	if err != nil {
		return clockReading{}, fmt.Errorf("retention is suspended: reading the uptime: %w", err)
	}
	if w.trusted.Time.IsZero() {
		encoded, err := vfs.ReadFile(w.config.FS, w.config.ClockPath)
		if err != nil || json.Unmarshal(encoded, &w.trusted) != nil || w.trusted.Time.IsZero() {
			w.trusted = clockReading{Time: initial}
		}
	}
	if w.trusted.Time.IsZero() {
		return clockReading{}, errors.New("only one node's clock answers, and no earlier time is stored to compare it with; start a second node")
	}
	// A container can get a new boot ID while the uptime continues, so the uptime of another boot does not count.
	if w.trusted.BootID == bootID {
		w.trusted.Time = w.trusted.Time.Add(uptime - w.trusted.Uptime)
	} else {
		w.trusted.IsPrecise = false
	}
	w.trusted.BootID, w.trusted.Uptime, w.isUnsaved = bootID, uptime, true
	return w.trusted, nil
}

// saveReading keeps the measured running time across a reboot. After a failure, the earlier reading is still a lower bound.
func (w *clockWatch) saveReading() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isUnsaved {
		return nil
	}
	return w.writeFile()
}

// writeFile requires mutex.
func (w *clockWatch) writeFile() error {
	encoded, err := json.Marshal(w.trusted)
	if err != nil {
		return err
	}
	err = vfs.WriteFileAtomically(w.config.FS, w.config.ClockPath, encoded)
	w.isUnsaved = err != nil
	return err
}
