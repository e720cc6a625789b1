//go:build !purego

package memtable

// prefetchRows starts to load five evenly spaced bytes of each of the first count numbered rows.
//
//go:noescape
func prefetchRows(rows []*byte, count int)
