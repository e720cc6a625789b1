package influxapi

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/influxdata/influxql"

	"github.com/juniper-grid/sensorlog/internal/cluster/scope"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

const (
	tagCacheLifetime = time.Minute
	maxTagCacheBytes = 1 << 20
	// entryBytes estimates an entry of a map or a list, without its text.
	entryBytes = 96
)

// tagCache remembers that measurements have a tag, which takes a read of all shards to learn. It never records
// that they lack one, so no write can make it wrong. Its lifetime covers the deletion of all series with the tag.
type tagCache struct {
	mutex      sync.Mutex
	entries    map[string]struct{}
	sizeBytes  int
	expiryTime time.Time
}

func (c *tagCache) contains(key string, now time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, isFound := c.entries[key]
	return isFound && now.Before(c.expiryTime)
}

func (c *tagCache) add(key string, now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !now.Before(c.expiryTime) || c.sizeBytes > maxTagCacheBytes {
		c.entries, c.sizeBytes, c.expiryTime = map[string]struct{}{}, 0, now.Add(tagCacheLifetime)
	}
	c.entries[key] = struct{}{}
	c.sizeBytes += len(key) + entryBytes
}

func isReservedLabel(name string) bool {
	return name == row.FieldLabel || name == row.MeasurementLabel || name == row.BucketLabel
}

// prepareLabelRead is prepareRead for a list of labels.
func (x *execution) prepareLabelRead(selectors selectorUnion, times row.TimeRange) query.Request {
	request := x.prepareRead(selectors, times)
	request.FiltersLabels = true
	return request
}

func (x *execution) listTagKeys(selectors selectorUnion, times row.TimeRange) ([]string, error) {
	names, err := x.service.LabelNames(x.ctx, x.prepareLabelRead(selectors, times))
	return slices.DeleteFunc(names, isReservedLabel), err
}

func (x *execution) listLabelValues(selectors selectorUnion, times row.TimeRange, name string) ([]string, error) {
	if len(selectors) == 0 { // The service would take that for all series.
		return nil, nil
	}
	return x.service.LabelValues(x.ctx, x.prepareLabelRead(selectors, times), name)
}

// listFieldKinds returns the kind of each field's newest reading. A field of which only rollups are left counts as a float.
func (x *execution) listFieldKinds(selectors selectorUnion) (map[string]valueKind, error) {
	names, err := x.listLabelValues(selectors, row.AllTime, row.FieldLabel)
	if err != nil || len(names) == 0 {
		return nil, err
	}
	kinds, newestTimestamps := map[string]valueKind{}, map[string]int64{}
	for _, name := range names {
		kinds[name], newestTimestamps[name] = kindFloat, row.AllTime.Min
	}
	err = x.visitLatest(selectors, row.AllTime, func(series *query.Series, timestamps []int64, values *codec.Column) error {
		if newest, isListed := newestTimestamps[string(series.Name)]; isListed && timestamps[0] > newest {
			kinds[string(series.Name)], newestTimestamps[string(series.Name)] = kindFloat+valueKind(values.Kinds[0].Type()), timestamps[0]
		}
		return nil
	})
	return kinds, err
}

func (x *execution) visitLatest(selectors selectorUnion, times row.TimeRange, visit query.ReadingsVisitor) error {
	return x.service.Latest(x.ctx, x.prepareRead(selectors, times), func(readings *query.LatestReadings) error { return readings.VisitSeries(visit) })
}

// markTags gives the type influxql.Tag to the names in condition that are tags. A name without a type that is
// compared with text is a tag, unless the measurements have a field of that name and no such tag.
// An unknown name is no tag in an equation of two names, or farm = "north" would hold wherever farm is absent.
func (x *execution) markTags(condition influxql.Expr, measurements selectorUnion) error {
	var candidates []*influxql.VarRef
	equatesNames := map[*influxql.VarRef]bool{}
	influxql.WalkFunc(condition, func(node influxql.Node) {
		if comparison, isBinary := node.(*influxql.BinaryExpr); isBinary && mayBeText(comparison.LHS) && mayBeText(comparison.RHS) {
			left, _ := comparison.LHS.(*influxql.VarRef)
			right, _ := comparison.RHS.(*influxql.VarRef)
			for _, reference := range []*influxql.VarRef{left, right} {
				if reference != nil && reference.Type == influxql.Unknown {
					candidates = append(candidates, reference)
					equatesNames[reference] = comparison.Op == influxql.EQ && left != nil && right != nil
				}
			}
		}
	})
	if len(candidates) == 0 {
		return nil
	}
	prefix := scope.FromContext(x.ctx).Key() + fmt.Sprint(measurements)
	listTags := sync.OnceValues(func() ([]string, error) { return x.detachSession().listTagKeys(measurements, row.AllTime) })
	listFields := sync.OnceValues(func() ([]string, error) {
		return x.detachSession().listLabelValues(measurements, row.AllTime, row.FieldLabel)
	})
	for _, reference := range candidates {
		reference.Type = influxql.Tag
		if x.knownTags.contains(prefix+reference.Val, x.now) {
			continue
		}
		tags, err := listTags()
		if err != nil {
			return err
		}
		if slices.Contains(tags, reference.Val) {
			x.knownTags.add(prefix+reference.Val, x.now)
			continue
		}
		fields, err := listFields()
		if err != nil {
			return err
		}
		if equatesNames[reference] || slices.Contains(fields, reference.Val) {
			reference.Type = influxql.AnyField
		}
	}
	return nil
}

func mayBeText(operand influxql.Expr) bool {
	switch operand.(type) {
	case *influxql.VarRef, *influxql.StringLiteral, *influxql.RegexLiteral:
		return true
	}
	return false
}
