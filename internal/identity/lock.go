package identity

import (
	"context"
	"errors"
	"time"

	"github.com/gofrs/flock"
)

// AcquireLock reports whether it took lock within a second. A killed process
// holds its lock until its last thread has exited, which a restart can overtake.
func AcquireLock(lock *flock.Flock) (bool, error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	isLocked, err := lock.TryLockContext(ctx, 10*time.Millisecond)
	if errors.Is(err, context.DeadlineExceeded) {
		return false, nil
	}
	return isLocked, err
}
