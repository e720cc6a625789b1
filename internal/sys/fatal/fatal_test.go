package fatal

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/sys/fatal/fataltest"
)

func TestOverrunEndsTheProcess(t *testing.T) {
	CheckBound("fill", 8, 8)
	fataltest.RequireExit(t, func() { CheckBound("fill", 9, 8) })
}
