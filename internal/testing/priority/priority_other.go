//go:build !linux

package priority

func addNiceValue(int) {}
