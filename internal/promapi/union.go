package promapi

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"
)

// minBalancedOperands is the length from which a chain of "or" is rebuilt.
const minBalancedOperands = 8

// balanceUnion rebuilds a long chain "a or b or c ..." as a balanced tree. The
// operator is associative, and the engine copies all samples at every level.
func balanceUnion(root *parser.BinaryExpr) {
	var operands []parser.Expr
	rest := parser.Expr(root)
	for {
		link, ok := rest.(*parser.BinaryExpr)
		if !ok || link.Op != parser.LOR || link.VectorMatching.On || len(link.VectorMatching.MatchingLabels) > 0 {
			break
		}
		operands = append(operands, link.RHS)
		rest = link.LHS
	}
	operands = append(operands, rest)
	if len(operands) >= minBalancedOperands {
		slices.Reverse(operands)
		*root = *buildUnion(operands, root.VectorMatching).(*parser.BinaryExpr)
	}
}

func buildUnion(operands []parser.Expr, matching *parser.VectorMatching) parser.Expr {
	if len(operands) == 1 {
		return operands[0]
	}
	middle := len(operands) / 2
	return &parser.BinaryExpr{Op: parser.LOR, VectorMatching: matching, LHS: buildUnion(operands[:middle], matching), RHS: buildUnion(operands[middle:], matching)}
}
