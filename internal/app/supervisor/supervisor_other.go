//go:build !linux || portable

package supervisor

import (
	"context"
	"errors"
	"log/slog"
)

// Run calls serve in this process.
func Run(ctx context.Context, _ *slog.Logger, _ string, serve ServeFunc) error {
	return serve(ctx, nil)
}

// RequestUpgrade always fails.
func RequestUpgrade(context.Context, string) error {
	return errors.New("an upgrade in place needs Linux")
}
