//go:build !amd64 || purego

package row

func measureValidPrefix([]byte, bool) (length, valueCount int) { return 0, 0 }
