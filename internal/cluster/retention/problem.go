package retention

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
)

// maxNoticeDelay is the longest delay that leaves a single node healthy. An upgrade alone causes up to a day.
const maxNoticeDelay = day + maxClockSkew

// delayError means that the floors follow the measured running time of a single clock.
type delayError struct {
	lead   time.Duration
	source clockSource
}

func (e delayError) Error() string {
	advice := resumeAdvice + " without other flags"
	if e.source == isolatedNode {
		advice = "check the clock, and start a second node to compare it with"
	}
	return fmt.Sprintf("retention is delayed: the clock is %v ahead of the measured running time, after a jump, a reboot or an upgrade; %s",
		e.lead.Round(time.Minute), advice)
}

// missingClockError means that no majority of clocks agrees, and some node has not answered.
type missingClockError struct{ error }

// checkedProblem is the result of updateProblem for settings.
type checkedProblem struct {
	settings settings
	problem  observation.RetentionProblem
}

// GetProblem returns what keeps the floors from rising until an operator acts. It does no I/O, and is meant for the leader of the metadata group.
func (s *Service) GetProblem() observation.RetentionProblem {
	current := *s.current.Load()
	if err := current.checkEpoch(s.config.Cluster.Map().Epoch()); err != nil {
		return describeProblem(err)
	}
	if checked := s.checked.Load(); checked != nil && checked.settings == current {
		return checked.problem
	}
	return observation.RetentionProblem{}
}

// updateProblem always returns nil, since advanceFloors logs the same warning.
func (s *Service) updateProblem(ctx context.Context) error {
	checked := checkedProblem{settings: *s.current.Load()}
	if _, leadsMetadata := s.listLedShards(); leadsMetadata {
		_, warning := s.planAdvance(ctx, checked.settings)
		checked.problem = describeProblem(warning)
	}
	s.checked.Store(&checked)
	return nil
}

// describeProblem ignores a missing clock, because the status already names unreachable nodes.
func describeProblem(warning error) observation.RetentionProblem {
	if _, isMissing := errors.AsType[missingClockError](warning); warning == nil || isMissing {
		return observation.RetentionProblem{}
	}
	severity := observation.SeverityWarning
	if delay, isDelayed := errors.AsType[delayError](warning); isDelayed && delay.lead <= maxNoticeDelay {
		severity = observation.SeverityNotice
	}
	return observation.RetentionProblem{Severity: severity, Message: warning.Error()}
}
