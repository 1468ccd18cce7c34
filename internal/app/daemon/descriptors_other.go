//go:build !unix

package daemon

import "math"

func getDescriptorLimit() int { return math.MaxInt32 }
