package engine

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/fatal/fataltest"
)

func TestPanicInTheHostEndsTheProcess(t *testing.T) {
	fataltest.RequireExit(t, func() { new(Engine).update(func() { panic("in an input") }) })
}
