package query

import (
	"context"

	"github.com/juniper-grid/sensorlog/internal/admission"
)

// OutputPacer shares cores between queries and a goroutine that formats a result which it already holds.
// The goroutine computes between Resume and Pause.
type OutputPacer struct{ pacer pacer }

// NewOutputPacer returns a paused OutputPacer.
func (s *Service) NewOutputPacer() *OutputPacer {
	return &OutputPacer{pacer{account: s.openAccount(&plan{}), slot: admission.Slot{MayBlock: true}}}
}

// Resume waits for the goroutine's turn.
func (p *OutputPacer) Resume(ctx context.Context) error { return p.pacer.resume(ctx) }

// Pause ends the turn, if there is one.
func (p *OutputPacer) Pause() { p.pacer.pause() }
