package query

import (
	"context"
	"fmt"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/cluster/scope"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// maxRestrictedBytes bounds the selectors of a request once each is combined with each selector of its scope.
const maxRestrictedBytes = 4 * plan.MaxSelectorBytes

// Above maxUnmergedBytes, they are combined with the scope's merged selectors.
const maxUnmergedBytes = 64 << 10

// RestrictRequest limits request to the scope of ctx. Every read of series must pass through it, as those of a Service do.
// The scope becomes part of the selectors, and so of the key of every cache and of every execution that peers share.
func RestrictRequest(ctx context.Context, request Request) (Request, error) {
	permitted := scope.FromContext(ctx)
	if permitted == nil {
		return request, nil
	}
	requestedBytes := len(scope.AppendSelectors(make([]byte, 0, 256), request.Selectors))
	measureProduct := func() int {
		return requestedBytes*len(permitted.Selectors()) + len(request.Selectors)*len(permitted.Key())
	}
	if measureProduct() > maxUnmergedBytes {
		permitted = permitted.MergeSelectors()
	}
	if sizeBytes := measureProduct(); sizeBytes > maxRestrictedBytes {
		return Request{}, fmt.Errorf("%w: %d selectors combined with the %d of the token take %d bytes, above the limit of %d; divide the query",
			ErrInvalid, len(request.Selectors), len(permitted.Selectors()), sizeBytes, maxRestrictedBytes)
	}
	request.Selectors = permitted.Restrict(request.Selectors)
	return request, nil
}

// restrictPlan applies the scope of ctx to the series that p selects, and to those that its analysis reads beside them.
func restrictPlan(ctx context.Context, p *plan.Plan) (err error) {
	if len(p.Selectors) == 0 && p.Operation < plan.OperationLabelNames { // Plan.Prepare refuses it.
		return nil
	}
	if p.Aggregation.IsAnalysis() {
		p.Aggregation.Scope = scope.FromContext(ctx)
	}
	p.Request, err = RestrictRequest(ctx, p.Request)
	return err
}

// restrictError removes what a scoped token may not see from a query's error.
func restrictError(ctx context.Context, err error) error {
	if scope.FromContext(ctx) == nil {
		return err
	}
	return plan.RedactStorageError(err)
}

// SelectVisibleSelectors returns those of texts that the token of ctx may see. With a scope, each must match one of
// its series that also matches one of within, of which an empty list means all.
func (s *Service) SelectVisibleSelectors(ctx context.Context, texts []string, within [][]*labels.Matcher) (visible []string, err error) {
	if scope.FromContext(ctx) == nil {
		return texts, nil
	}
	for _, text := range texts {
		selectors, err := ParseSelectors([]string{text})
		if err != nil {
			return nil, err
		}
		names, err := s.LabelNames(ctx, Request{Selectors: scope.New(selectors).Restrict(within), Range: row.AllTime})
		if err != nil {
			return nil, err
		} else if len(names) > 0 {
			visible = append(visible, text)
		}
	}
	return visible, nil
}
