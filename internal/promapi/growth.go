package promapi

import (
	"fmt"
	"strings"
	"sync"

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
	// steps are in post-order. They outlast the rewriting of the statement.
	steps []growthStep
	// inputNames are the labels that the expression reads to build or copy one.
	inputNames map[string]bool

	mutex sync.Mutex
	// storedBytes is the longest loaded value of inputNames, and addedBytes the estimate for one series that follows from it.
	storedBytes, addedBytes int
	seriesCount             int
}

// growthStep is one node of an expression.
type growthStep struct {
	childCount int
	// A built value has up to textBytes, and valueCount values of the node's input. copyCount values move from one operand to the other.
	textBytes, valueCount, copyCount int
}

// inspectExpression must precede the other methods. Its error means that the expression is invalid.
func (g *labelGrowth) inspectExpression(expression parser.Node) error {
	g.addSteps(expression)
	return g.estimateGrowth(assumedLabelBytes)
}

func (g *labelGrowth) addSteps(expression parser.Node) {
	var step growthStep
	for child := range parser.ChildrenIter(expression) {
		g.addSteps(child)
		step.childCount++
	}
	switch node := expression.(type) {
	case *parser.Call:
		readText := func(index int) string { return node.Args[index].(*parser.StringLiteral).Val }
		// The third argument is the separator or the replacement.
		switch node.Func.Name {
		case "label_join":
			step.valueCount = len(node.Args) - 3
			step.textBytes = step.valueCount * len(readText(2))
			for index := 3; index < len(node.Args); index++ {
				g.addInputName(readText(index))
			}
		case "label_replace":
			step.valueCount = strings.Count(readText(2), "$")
			step.textBytes = len(readText(2))
			g.addInputName(readText(3))
		}
	case *parser.BinaryExpr:
		if node.VectorMatching != nil {
			step.copyCount = len(node.VectorMatching.Include)
			for _, name := range node.VectorMatching.Include {
				g.addInputName(name)
			}
		}
	}
	g.steps = append(g.steps, step)
}

func (g *labelGrowth) addInputName(name string) {
	if g.inputNames == nil {
		g.inputNames = map[string]bool{}
	}
	g.inputNames[name] = true
}

// estimateGrowth sets addedBytes for stored values of up to storedBytes.
func (g *labelGrowth) estimateGrowth(storedBytes int) error {
	type estimate struct{ longestBytes, addedBytes int }
	stack := make([]estimate, 0, 8)
	for _, step := range g.steps {
		current := estimate{longestBytes: storedBytes}
		for _, child := range stack[len(stack)-step.childCount:] {
			current = estimate{max(current.longestBytes, child.longestBytes), max(current.addedBytes, child.addedBytes)}
		}
		builtBytes := step.textBytes + step.valueCount*current.longestBytes
		if builtBytes > maxLabelBytes {
			return errLabelSize
		}
		current.addedBytes += builtBytes + step.copyCount*current.longestBytes
		current.longestBytes = max(current.longestBytes, builtBytes)
		stack = append(stack[:len(stack)-step.childCount], current)
	}
	g.storedBytes = storedBytes
	g.addedBytes = max(assumedLabelBytes, stack[0].addedBytes)
	return nil
}

// addSeries returns the memory of the labels of count more series, whose longest value of inputNames has valueBytes.
// A longer value than before raises the estimate for the earlier series too, since it may be copied to them.
func (g *labelGrowth) addSeries(count, valueBytes int) (sizeBytes int, err error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	previousBytes := g.seriesCount * g.addedBytes
	if valueBytes > g.storedBytes {
		if err := g.estimateGrowth(valueBytes); err != nil {
			return 0, fmt.Errorf("%w: from a stored label of %d bytes, %w", query.ErrLimit, valueBytes, err)
		}
	}
	g.seriesCount += count
	return g.seriesCount*g.addedBytes - previousBytes, nil
}
