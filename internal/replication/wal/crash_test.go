package wal

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// model is what a caller knows about its log.
type model struct {
	t           *testing.T
	description string
	random      *rand.Rand

	durable        []frame // Acknowledged or replayed; index i has sequence i+1.
	incarnation    uint64  // Of the last durable frame.
	failed         map[string]uint64
	requestedFile  uint64 // Files below it may be gone.
	guaranteedFile uint64 // Files below it must be gone.
	openCount      uint64
}

func newModel(t *testing.T, seed uint64, description string) *model {
	return &model{t: t, description: description, random: rand.New(rand.NewPCG(seed, 0)), failed: map[string]uint64{}}
}

// openAndCheck returns nil if an injected error ends Open.
func (state *model) openAndCheck(system *memfs.FS) *Log {
	t := state.t
	state.openCount++
	log, recovery, actual, err := replayLog(system, testDirectory, buildOptions(state.openCount))
	if err != nil {
		return nil
	}
	if recovery.Sequence == uint64(len(state.durable))+1 && len(actual) > 0 {
		last := actual[len(actual)-1]
		if incarnation, ok := state.failed[last.payload]; ok {
			state.durable = append(state.durable, last)
			state.incarnation = incarnation
			clear(state.failed)
		}
	}
	if expected := (Recovery{Incarnation: state.incarnation, Sequence: uint64(len(state.durable))}); recovery != expected {
		t.Fatalf("%s: recovery = %+v, expected %+v", state.description, recovery, expected)
	}
	start := len(state.durable) - len(actual)
	switch {
	case start < 0 || !slices.Equal(actual, state.durable[start:]):
		t.Fatalf("%s: the %d replayed frames are no suffix of the %d durable ones", state.description, len(actual), len(state.durable))
	case start > 0 && (len(actual) == 0 || state.durable[start-1].file >= state.requestedFile):
		t.Fatalf("%s: frame %d is missing but was not released", state.description, start)
	case len(actual) > 0 && actual[0].file < state.guaranteedFile:
		t.Fatalf("%s: replayed file %d, which is below released file %d", state.description, actual[0].file, state.guaranteedFile)
	}
	return log
}

func (state *model) runAppends(log *Log, count int) {
	releasedFile := uint64(0)
	for range count {
		if len(state.durable) > 0 && state.random.IntN(4) == 0 {
			releasedFile = max(releasedFile, state.durable[max(0, len(state.durable)-1-state.random.IntN(8))].file)
			state.requestedFile = max(state.requestedFile, releasedFile)
			log.Release(releasedFile)
		}
		payload := fmt.Sprint(state.random.Uint64(), strings.Repeat("x", state.random.IntN(1<<state.random.IntN(12))))
		position, err := log.Append([]byte(payload))
		if err != nil {
			state.failed[payload] = state.openCount
			continue
		}
		clear(state.failed)
		state.durable = append(state.durable, frame{position.File, payload})
		state.incarnation = state.openCount
		state.guaranteedFile = max(state.guaranteedFile, releasedFile)
		if position.Sequence != uint64(len(state.durable)) {
			state.t.Fatalf("%s: sequence = %d, expected %d", state.description, position.Sequence, len(state.durable))
		}
	}
}

// checkRecovery requires that a healthy disk opens, appends and survives.
func (state *model) checkRecovery(system *memfs.FS) {
	system.SetCapacity(-1)
	for _, appendCount := range []int{0, 3, 0} {
		log := state.openAndCheck(system)
		if log == nil {
			state.t.Fatalf("%s: Open failed without an injected error", state.description)
		}
		expected := len(state.durable) + appendCount
		state.runAppends(log, appendCount)
		if len(state.durable) != expected {
			state.t.Fatalf("%s: Append failed without an injected error", state.description)
		}
		system = system.Crash(state.random)
	}
}

func TestFaultAtEveryOperation(t *testing.T) {
	for _, fault := range []string{"power loss", "process death", "single error"} {
		for seed := range uint64(10) {
			for faultIndex, operationCount := 0, 1; faultIndex < operationCount; faultIndex++ {
				state := newModel(t, seed, fmt.Sprintf("%s at operation %d, seed %d", fault, faultIndex, seed))
				system := memfs.New()
				var snapshot *memfs.FS // Taken at the fault.
				operationCount = 0
				system.SetHook(func(memfs.Operation, string) error {
					operationCount++
					if operationCount == faultIndex+1 && fault != "single error" {
						snapshot = system.Clone()
					}
					if operationCount == faultIndex+1 || snapshot != nil {
						return syscall.EIO
					}
					return nil
				})
				for range 3 {
					if log := state.openAndCheck(system); log != nil {
						state.runAppends(log, 12)
					}
				}
				switch {
				case snapshot == nil:
					snapshot = system.Crash(state.random)
				case fault == "power loss":
					snapshot = snapshot.Crash(rand.New(rand.NewPCG(seed, uint64(faultIndex))))
				}
				state.checkRecovery(snapshot)
			}
		}
	}
}

func TestRandomFaultSequences(t *testing.T) {
	for seed := range uint64(3000) {
		state := newModel(t, seed, fmt.Sprintf("seed %d", seed))
		system := memfs.New()
		random := state.random
		for range 10 {
			errorPercent := []int{0, 3, 20}[random.IntN(3)]
			remainingOperations := random.IntN(150)
			system.SetHook(func(memfs.Operation, string) error {
				remainingOperations--
				if remainingOperations < 0 || random.IntN(100) < errorPercent {
					return syscall.EIO
				}
				return nil
			})
			system.SetCapacity(-1)
			if random.IntN(4) == 0 {
				system.SetCapacity(system.UsedBytes() + random.Int64N(1000))
			}
			if log := state.openAndCheck(system); log != nil {
				state.runAppends(log, random.IntN(15))
			}
			system = system.Clone()
			if random.IntN(2) == 0 {
				system = system.Crash(random)
			}
		}
		state.checkRecovery(system)
	}
}
