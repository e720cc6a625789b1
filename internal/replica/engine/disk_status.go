package engine

import "github.com/juniper-grid/sensorlog/internal/replica"

// DiskStatus returns the present failures of the node's disk.
func (e *Engine) DiskStatus() (status replica.DiskStatus) {
	e.update(func() { status = e.host.DiskStatus() })
	return status
}
