package wal

import (
	"encoding/hex"
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// ReadUptime returns the ID of the machine's current boot, and a clock that cannot be set. Its readings are comparable within one boot.
func ReadUptime() (bootID string, uptime time.Duration, err error) {
	rawID, err := readBootID()
	var now unix.Timespec
	err = errors.Join(err, unix.ClockGettime(uptimeClock, &now))
	return hex.EncodeToString(rawID), time.Duration(now.Nano()), err
}
