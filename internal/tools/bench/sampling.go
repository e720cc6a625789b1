package bench

import (
	"math/rand/v2"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/tools/generator"
)

// sampleSizes is the number of answers of each query kind that the check compares. Recomputing a fleet mean generates
// five minutes of the whole fleet. The year-long kinds read the data of another run, for which there is no ledger.
var sampleSizes = map[string]int{"turbine-latest": 200, "farm-latest": 8, "sensor-hour": 100, "fleet-mean": 1}

// answerSample is one dashboard answer, and what the ledgers held while it was computed.
type answerSample struct {
	query     query
	turbines  []checkedTurbine       // Those that the query selects.
	snapshots map[int]ledgerSnapshot // By Gateway.Index.
	body      []byte                 // Nil if the query failed.
}

// answerSampler keeps a uniform reservoir sample of each query kind. It is not safe for concurrent use.
type answerSampler struct {
	fleet       *generator.Fleet
	turbines    []checkedTurbine
	random      *rand.Rand
	queryCounts map[string]int
	samples     map[string][]*answerSample
}

func newAnswerSampler(fleet *generator.Fleet) *answerSampler {
	return &answerSampler{
		fleet: fleet, turbines: listTurbines(fleet), random: rand.New(rand.NewPCG(fleet.Config.Seed, 2)),
		queryCounts: map[string]int{}, samples: map[string][]*answerSample{},
	}
}

// selectQuery returns the sample that must receive the answer of q, or nil. A nil sampler selects nothing.
func (s *answerSampler) selectQuery(q query) *answerSample {
	if s == nil {
		return nil
	}
	// Such a mean can include readings of another partition or run.
	if q.kind == "fleet-mean" && (s.fleet.Config.PartitionCount > 1 || q.period.start < s.fleet.Config.Start.UnixNano()) {
		return nil
	}
	s.queryCounts[q.kind]++
	index := len(s.samples[q.kind])
	if index < sampleSizes[q.kind] {
		s.samples[q.kind] = append(s.samples[q.kind], nil)
	} else if index = s.random.IntN(s.queryCounts[q.kind]); index >= sampleSizes[q.kind] {
		return nil
	}
	sample := &answerSample{query: q, snapshots: map[int]ledgerSnapshot{}}
	for _, turbine := range s.turbines {
		if (q.farm == "" || q.farm == turbine.Farm) && (q.turbine == "" || q.turbine == turbine.Name) {
			sample.turbines = append(sample.turbines, turbine)
		}
	}
	s.samples[q.kind][index] = sample
	return sample
}

// listAnswers returns the samples whose queries succeeded. It may be called only after the dashboards have ended.
func (s *answerSampler) listAnswers() (answers []*answerSample) {
	if s == nil {
		return nil
	}
	for _, samples := range s.samples {
		answers = append(answers, samples...)
	}
	return slices.DeleteFunc(answers, func(sample *answerSample) bool { return sample.body == nil })
}

// recordRequest must precede the request: a linearizable read sees every batch that is acknowledged by now.
func (s *answerSample) recordRequest(ledgers []ledger) {
	for _, turbine := range s.turbines {
		for _, gateway := range turbine.gateways {
			if _, exists := s.snapshots[gateway.Index]; !exists {
				s.snapshots[gateway.Index] = ledgers[gateway.Index].takeSnapshot()
			}
		}
	}
}

// recordAnswer must follow the answer: it can hold no batch that is dispatched later.
func (s *answerSample) recordAnswer(ledgers []ledger, body []byte) {
	s.body = body
	for index, snapshot := range s.snapshots {
		snapshot.endTick = ledgers[index].countTicks()
		s.snapshots[index] = snapshot
	}
}

// buildLedgers returns the ledgers as they bind the answer, given the final ones.
func (s *answerSample) buildLedgers(final []ledger) []ledger {
	ledgers := make([]ledger, len(final))
	for index, snapshot := range s.snapshots {
		ledgers[index].states = snapshot.buildStates(final[index].states)
	}
	return ledgers
}
