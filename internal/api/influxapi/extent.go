package influxapi

import "github.com/juniper-grid/sensorlog/internal/query"

// declareExtent must precede the first read of a statement. See query.DeclareExtent.
func (x *execution) declareExtent(selectors selectorUnion) (err error) {
	x.ctx, err = query.DeclareExtent(x.ctx, selectors)
	return err
}

// collectSelectors returns the selectors of s, or those of its subqueries at any depth.
func (s *selection) collectSelectors() (selectorUnion, error) {
	collected := s.selectors
	for _, statement := range s.subqueries {
		inner, err := s.compileSelection(statement, s, s.times)
		if err != nil {
			return nil, err
		}
		selectors, err := inner.collectSelectors()
		if err != nil {
			return nil, err
		}
		collected = append(collected, selectors...)
	}
	return collected, nil
}
