package client

import (
	"testing"
	"time"
)

func TestSeriesWithOnlyANameHasASource(t *testing.T) {
	var batch Batch
	source, err := NewSourceOfSeries(Labels{"__name__": "fleet_power"})
	if err == nil {
		err = batch.Add(source, time.Unix(1, 0), Float("fleet_power", 1))
	}
	if err != nil {
		t.Errorf("adding a reading gave the error %v, expected none", err)
	}
	if batch.Add(Source{}, time.Unix(1, 0), Float("fleet_power", 1)) == nil {
		t.Error("a zero Source was accepted, expected an error")
	}
}
