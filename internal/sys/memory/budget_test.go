package memory

import (
	"errors"
	"strings"
	"testing"
)

func TestFullClassRefusesOnlyItsOwnCharges(t *testing.T) {
	const limitBytes = 100 << 20
	budget := NewBudget(limitBytes)
	var totalBytes int64
	for class := range Caches {
		reservation := budget.NewReservation(class)
		if err := reservation.Grow(budget.LimitBytes(class)); err != nil {
			t.Fatalf("%s cannot use its limit: %v", class, err)
		}
		err := reservation.Grow(1)
		if !errors.Is(err, ErrExhausted) || !strings.Contains(err.Error(), class.String()) || !strings.Contains(err.Error(), "--memory-limit") {
			t.Errorf("%s past its limit: error = %v, expected one that names the class and the flag", class, err)
		}
		if reservation.SizeBytes() != budget.LimitBytes(class) || budget.UsedBytes(class) != budget.LimitBytes(class) {
			t.Errorf("%s: a refusal left %d bytes reserved and %d charged", class, reservation.SizeBytes(), budget.UsedBytes(class))
		}
		totalBytes += budget.UsedBytes(class)
	}
	if totalBytes > limitBytes || budget.CacheCapacityBytes() > limitBytes/50 {
		t.Errorf("full classes hold %d bytes and caches %d, more than the limit of %d", totalBytes, budget.CacheCapacityBytes(), limitBytes)
	}
}

func TestResizeExceedsTheLimitAndReleaseRestoresIt(t *testing.T) {
	budget := NewBudget(1 << 20)
	reservation := budget.NewReservation(Series)
	reservation.Resize(2 << 20)
	if err := budget.Charge(Series, 1); err == nil {
		t.Error("a class above its limit accepted a charge")
	}
	reservation.Release()
	if usedBytes := budget.UsedBytes(Series); usedBytes != 0 {
		t.Errorf("%d bytes are charged after Release", usedBytes)
	}
}

func TestUnchargedHeapShrinksTheCaches(t *testing.T) {
	budget := NewBudget(1000 << 20)
	budget.ForceCharge(Memtables, 300<<20)
	for _, test := range []struct {
		liveMiB, expectedMiB int64
		isNearlyFull         bool
	}{{100, 200, false}, {600, 100, false}, {800, 12, true}} {
		budget.RecordLiveHeap(test.liveMiB << 20)
		if actualMiB := budget.CacheCapacityBytes() >> 20; actualMiB != test.expectedMiB || budget.IsNearlyFull() != test.isNearlyFull {
			t.Errorf("with a live heap of %d MiB, caches may hold %d MiB, expected %d; IsNearlyFull = %v", test.liveMiB, actualMiB, test.expectedMiB, budget.IsNearlyFull())
		}
	}
}
