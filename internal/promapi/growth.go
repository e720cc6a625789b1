package promapi

import (
	"strings"

	"github.com/prometheus/prometheus/promql/parser"
)

const (
	// assumedLabelBytes stands for the length of a stored label value.
	assumedLabelBytes = 32
	maxLabelBytes     = 64 << 10
)

// estimateLabelBytes estimates the longest label value that an expression builds, up to just above
// maxLabelBytes. The engine limits only samples, and nested label functions grow values exponentially.
func estimateLabelBytes(expression parser.Node) int {
	size := assumedLabelBytes
	for child := range parser.ChildrenIter(expression) {
		size = max(size, estimateLabelBytes(child))
	}
	if call, ok := expression.(*parser.Call); ok && (call.Func.Name == "label_join" || call.Func.Name == "label_replace") {
		// The third argument is the separator or the replacement.
		text := call.Args[2].(*parser.StringLiteral).Val
		if call.Func.Name == "label_join" {
			size = max(size, (len(call.Args)-3)*(size+len(text)))
		} else {
			size = max(size, len(text)+strings.Count(text, "$")*size)
		}
	}
	return min(size, maxLabelBytes+1)
}
