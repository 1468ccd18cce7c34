//go:build !linux

package priority

func setNiceValue(int) {}
