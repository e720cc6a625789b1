//go:build !linux

package node

func adviseHugePages(int64) (prefault func()) { return func() {} }

func collapseProgram() {}
