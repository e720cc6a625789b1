package query

import (
	"context"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/query/exec"
	"github.com/juniper-grid/sensorlog/internal/query/pages"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/query/resources"
	"github.com/juniper-grid/sensorlog/internal/replication/transport"
	"github.com/juniper-grid/sensorlog/internal/sys/runqueue"
)

// peerExecutor runs the part of a query that another node assigned to this one.
type peerExecutor func(ctx context.Context, p *plan.Plan, assigned plan.Assignment, sink pages.Sink) error

func (s *Service) executeShards(ctx context.Context, p *plan.Plan, assigned plan.Assignment, sink pages.Sink) error {
	buffers := resources.BufferCharge{Account: s.budget.OpenAccount(p)}
	defer buffers.Release()
	if err := buffers.Resize(resources.BaseBufferBytes + estimatePeerBytes(p)); err != nil {
		return err
	}
	return s.dispatcher.Executor.Execute(ctx, p, assigned, buffers.Account, sink)
}

func (s *Service) newPeerHandler(path string, execute peerExecutor) transport.ExchangeHandler {
	return func(ctx context.Context, request []byte, response *transport.Reply) {
		s.servePeer(ctx, path, execute, request, response)
	}
}

func (s *Service) servePeer(ctx context.Context, path string, execute peerExecutor, request []byte, response *transport.Reply) {
	writer := pages.NewFrameWriter(response)
	defer writer.Close()
	writer.WriteEnd(s.executeForPeer(ctx, path, execute, request, writer))
}

func (s *Service) executeForPeer(ctx context.Context, path string, execute peerExecutor, request []byte, writer *pages.FrameWriter) error {
	var slot admission.Slot
	if err := admit(ctx, s.budget.PeerQueries, &admission.Ticket{Priority: admission.Dashboard}, &slot); err != nil {
		return err
	}
	defer slot.Release()
	p, assigned, err := plan.DecodeRequest(request)
	if err != nil {
		return err
	}
	s.budget.QueryCount.Add(1)
	defer s.budget.QueryCount.Add(-1)
	// The coordinator cancels the call at its timeout. This deadline is for a coordinator that is paused.
	defer runqueue.AfterFunc(p.Timeout+time.Second, writer.Response.Abort).Stop()
	ctx = exec.WithInterruption(ctx, writer.Response.Abort)
	if p.Aggregation.Grouping == nil { // Its answer is as large as its input, so sharing would save little and hold much.
		return execute(ctx, p, assigned, pages.FrameSink(writer.SendFrame))
	}
	return s.sharedFrames.run(ctx, s, path+string(request), writer.SendFrame, func(sink pieceSink[byte]) error {
		return execute(ctx, p, assigned, pages.FrameSink(sink))
	})
}

// estimatePeerBytes returns the memory of executing p for another node, apart from the workers.
func estimatePeerBytes(p *plan.Plan) int {
	var patterns plan.RegexpMeter
	isCounted := map[*labels.Matcher]bool{} // The selectors of a scoped query share their matchers.
	for _, matchers := range p.Selectors {
		for _, matcher := range matchers {
			if (matcher.Type == labels.MatchRegexp || matcher.Type == labels.MatchNotRegexp) && !isCounted[matcher] {
				isCounted[matcher] = true
				_ = patterns.AddMatcher(matcher.Value) // The coordinator has checked the limit.
			}
		}
	}
	return resources.ExchangeBufferBytes + patterns.MemoryBytes()
}
