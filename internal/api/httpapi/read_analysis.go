package httpapi

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/format"
)

func (p *readParameters) parseConditions() (conditions []aggregate.Condition) {
	if count := len(p.form["where"]); count > aggregate.MaxConditions {
		p.fail("where occurs %d times, expected at most %d", count, aggregate.MaxConditions)
		return nil
	}
	for _, text := range p.form["where"] {
		if text != "" {
			condition, err := aggregate.ParseCondition(text)
			conditions, p.err = append(conditions, condition), cmp.Or(p.err, err)
		}
	}
	return conditions
}

// parseAnalysis parses where, bin_by and bin_width.
func (p *readParameters) parseAnalysis() (analysis aggregate.Analysis) {
	analysis.Conditions = p.parseConditions()
	var err error
	if text := p.get("bin_by"); text != "" {
		analysis.BinBy, err = aggregate.ParseSensor(text)
		p.err = cmp.Or(p.err, err)
	}
	if text := p.get("bin_width"); text != "" {
		if analysis.BinWidth, err = strconv.ParseFloat(text, 64); err != nil || analysis.BinWidth <= 0 {
			p.fail("bin_width is %.50q, expected a positive number", text)
		}
	}
	return analysis
}

// parseOrder parses order_by and limit. It returns nil if the series need no order.
func (p *readParameters) parseOrder() *aggregate.Order {
	name, isDescending := strings.CutPrefix(strings.TrimSpace(p.get("order_by")), "-")
	limitText := p.get("limit")
	if name == "" && !isDescending {
		if limitText != "" {
			p.fail("limit needs order_by, such as order_by=-mean")
		}
		return nil
	}
	function, err := aggregate.ParseFunction(name)
	p.err = cmp.Or(p.err, err)
	order := &aggregate.Order{Function: function, IsDescending: isDescending}
	if limitText != "" {
		if order.Limit, err = strconv.Atoi(limitText); err != nil || order.Limit <= 0 {
			p.fail("limit is %.50q, expected a positive integer", limitText)
		}
	}
	return order
}

func prepareStates(service *query.Service, parameters *readParameters, call *readCall) {
	aggregation := aggregate.Aggregation{
		Bucketing: parameters.parseBucketing(), Grouping: parameters.parseGrouping(), MaxGap: parameters.parseDuration("max_gap"),
		Analysis:  aggregate.Analysis{Conditions: parameters.parseConditions(), EndField: parameters.get("end_field")},
		Functions: []aggregate.Function{aggregate.FunctionCoverage, aggregate.FunctionCount},
	}
	// The zone of a report's buckets says nothing about the ends of its events, so time_zone applies to those only if it moves no bucket.
	switch aggregation.EndZone = parameters.get("end_time_zone"); {
	case aggregation.EndZone != "" && aggregation.EndField == "":
		parameters.fail("end_time_zone needs end_field")
	case aggregation.EndZone != "" || aggregation.EndField == "":
	case aggregation.Calendar == aggregate.CalendarNone || aggregation.Zone == "UTC":
		aggregation.EndZone, aggregation.Zone = aggregation.Zone, ""
	}
	if grouping := aggregation.Grouping; grouping != nil {
		grouping.Labels = slices.DeleteFunc(grouping.Labels, func(label string) bool { return label == aggregate.StateLabel })
	}
	call.grouping, call.addedLabels = aggregation.Grouping, []string{aggregate.StateLabel}
	call.table.Columns = []format.Column{{Name: "seconds"}, {Name: "count", Type: format.ColumnInt}}
	call.run = func(ctx context.Context, writer format.Writer) error {
		return service.States(ctx, call.request, aggregation, newBucketsVisitor(&aggregation, writer))
	}
}
