package promapi

import (
	"fmt"
	"maps"
	"strings"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/juniper-grid/sensorlog/internal/query"
)

const (
	// assumedLabelBytes stands for the length of a stored label value, until a longer one is loaded.
	assumedLabelBytes = 32
	maxLabelBytes     = 64 << 10
)

var errLabelSize = fmt.Errorf("label_join or label_replace could build a value longer than the limit of %d bytes", maxLabelBytes)

// labelGrowth estimates what an expression adds to the labels of its series. The engine limits only samples,
// and nested label functions grow values exponentially. It is safe for concurrent use.
type labelGrowth struct {
	// steps are in the order of evaluation. They outlast the rewriting of the statement.
	steps []growthStep
	// selectorIndexes numbers the selectors from 1, from left to right, by their first matcher. Index 0 is for any other series, which get every step.
	selectorIndexes map[*labels.Matcher]int

	mutex sync.Mutex
	// storedBytes has at least the longest loaded value of each label that a step reads.
	storedBytes map[string]int
	// addedBytes is the estimate for one series. Both are by selector.
	addedBytes, seriesCounts []int
}

// growthStep adds labels to the series of the selectors from firstSelector to lastSelector.
type growthStep struct {
	firstSelector, lastSelector int
	// It adds textBytes, and repeatCount times the values of inputs. They form the label output, or are copied if that is empty.
	textBytes, repeatCount int
	inputs                 []string
	output                 string
}

// inspectExpression must precede the other methods. Its error means that the expression is invalid.
func (g *labelGrowth) inspectExpression(expression parser.Node) error {
	g.addSteps(expression)
	if len(g.steps) == 0 {
		return nil
	}
	g.storedBytes = map[string]int{}
	for _, step := range g.steps {
		for _, name := range step.inputs {
			g.storedBytes[name] = assumedLabelBytes
		}
	}
	g.seriesCounts = make([]int, len(g.selectorIndexes)+1)
	return g.estimateGrowth()
}

func (g *labelGrowth) addSteps(expression parser.Node) {
	step := growthStep{firstSelector: len(g.selectorIndexes) + 1, repeatCount: 1}
	if binary, isBinary := expression.(*parser.BinaryExpr); isBinary && binary.VectorMatching != nil && len(binary.VectorMatching.Include) > 0 {
		g.addSteps(binary.LHS)
		step.lastSelector = len(g.selectorIndexes)
		g.addSteps(binary.RHS)
		if binary.VectorMatching.Card == parser.CardOneToMany {
			step.firstSelector, step.lastSelector = step.lastSelector+1, len(g.selectorIndexes)
		}
		step.inputs = binary.VectorMatching.Include
		g.steps = append(g.steps, step)
		return
	}
	for child := range parser.ChildrenIter(expression) {
		g.addSteps(child)
	}
	switch node := expression.(type) {
	case *parser.VectorSelector:
		if g.selectorIndexes == nil {
			g.selectorIndexes = map[*labels.Matcher]int{}
		}
		if key := findFirstMatcher(node.LabelMatchers); key != nil && g.selectorIndexes[key] == 0 {
			g.selectorIndexes[key] = step.firstSelector
		}
	case *parser.Call:
		readText := func(index int) string { return node.Args[index].(*parser.StringLiteral).Val }
		// The third argument is the separator or the replacement.
		switch node.Func.Name {
		case "label_join":
			for index := 3; index < len(node.Args); index++ {
				step.inputs = append(step.inputs, readText(index))
			}
			step.textBytes = len(step.inputs) * len(readText(2))
		case "label_replace":
			step.inputs = []string{readText(3)}
			step.repeatCount = strings.Count(readText(2), "$")
			step.textBytes = len(readText(2))
		default:
			return
		}
		step.output = readText(1)
		step.lastSelector = len(g.selectorIndexes)
		g.steps = append(g.steps, step)
	}
}

func findFirstMatcher(matchers []*labels.Matcher) *labels.Matcher {
	if len(matchers) == 0 {
		return nil
	}
	return matchers[0]
}

// estimateGrowth sets addedBytes from storedBytes.
func (g *labelGrowth) estimateGrowth() error {
	longestBytes := maps.Clone(g.storedBytes)
	addedBytes := make([]int, len(g.seriesCounts))
	for _, step := range g.steps {
		sizeBytes := step.textBytes
		for _, name := range step.inputs {
			sizeBytes += step.repeatCount * longestBytes[name]
		}
		if step.output != "" {
			if sizeBytes > maxLabelBytes {
				return errLabelSize
			}
			longestBytes[step.output] = max(longestBytes[step.output], sizeBytes)
		}
		addedBytes[0] += sizeBytes
		for selector := step.firstSelector; selector <= step.lastSelector; selector++ {
			addedBytes[selector] += sizeBytes
		}
	}
	g.addedBytes = addedBytes
	return nil
}

// addSeries returns the memory of the added labels of count more series of a selector, which have the stored labels.
// A longer value than before raises the estimate for the earlier series too, since it may be copied to them.
func (g *labelGrowth) addSeries(matchers []*labels.Matcher, count int, stored []labels.Label) (sizeBytes int, err error) {
	if len(g.steps) == 0 {
		return 0, nil
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, label := range stored {
		if previous, isRead := g.storedBytes[label.Name]; !isRead || len(label.Value) <= previous {
			continue
		}
		g.storedBytes[label.Name] = len(label.Value) * 17 / 16 // The margin bounds the number of estimates.
		previous := g.addedBytes
		if err := g.estimateGrowth(); err != nil {
			return 0, fmt.Errorf("%w: from a stored label of %d bytes, %w", query.ErrLimit, len(label.Value), err)
		}
		for selector, seriesCount := range g.seriesCounts {
			sizeBytes += seriesCount * (g.addedBytes[selector] - previous[selector])
		}
	}
	selector := g.selectorIndexes[findFirstMatcher(matchers)]
	g.seriesCounts[selector] += count
	return sizeBytes + count*g.addedBytes[selector], nil
}
