// Package statustest inspects a cluster status in tests.
package statustest

import (
	"slices"
	"strings"

	"github.com/juniper-grid/sensorlog/internal/cluster/clusterstatus"
)

// FindProblem returns the first problem whose condition contains the given text, or nil.
func FindProblem(status clusterstatus.Status, condition string) *clusterstatus.Problem {
	index := slices.IndexFunc(status.Problems, func(problem clusterstatus.Problem) bool { return strings.Contains(problem.Condition, condition) })
	if index < 0 {
		return nil
	}
	return &status.Problems[index]
}
