package collection

import (
	"fmt"
	"slices"
	"strings"
)

// searchStates visits every state that is reachable from initial, breadth first.
// It returns a shortest path to one for which isViolated holds, or nil, and the number of states that it has found.
func searchStates[S comparable](initial S, isViolated func(S) bool, visitSuccessors func(S, func(S))) (path []S, stateCount int) {
	parents := map[S]S{initial: initial}
	for queue := []S{initial}; len(queue) > 0; queue = queue[1:] {
		current := queue[0]
		if isViolated(current) {
			for ; current != initial; current = parents[current] {
				path = append(path, current)
			}
			slices.Reverse(path)
			return path, len(parents)
		}
		visitSuccessors(current, func(next S) {
			if _, isKnown := parents[next]; !isKnown {
				parents[next], queue = current, append(queue, next)
			}
		})
	}
	return nil, len(parents)
}

func formatPath[S any](path []S) string {
	var text strings.Builder
	for _, step := range path {
		fmt.Fprintf(&text, "\n%+v", step)
	}
	return text.String()
}
