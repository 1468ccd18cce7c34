//go:build !linux

package daemon

import "context"

func maintainHugePages(context.Context) {}
