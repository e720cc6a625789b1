//go:build !linux

package admission

func readMachineTimes() machineTimes { return machineTimes{} }
