package engine

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/sys/fatal/fataltest"
)

func TestPanicInTheHostEndsTheProcess(t *testing.T) {
	fataltest.RequireExit(t, func() { new(Engine).update(func() { panic("in an input") }) })
}
