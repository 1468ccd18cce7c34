//go:build linux

package bench

import (
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"time"

	"lirra.example/lirra/internal/testing/payload"
)

const (
	kilobyte       = 1000
	megabyte       = 1000 * kilobyte
	readBufferSize = 64 << 10
)

// transfer describes size random bytes and a FIN in one direction of a flow.
type transfer struct {
	direction direction
	size      int64
	// injectFault, unless nil, runs once faultOffset bytes have arrived. Its duration counts toward the next gap.
	injectFault func() error
	faultOffset int64
	// countBytes, unless nil, gets the size of each verified read.
	countBytes func(count int)
}

type transferResult struct {
	// openDuration ends at the proxy's reply. duration runs from there to the last byte.
	openDuration, duration time.Duration
	// maxGap is the longest wait for data, the first byte included. A fault restarts it.
	maxGap time.Duration
}

func computeMegabitRate(byteCount int64, duration time.Duration) float64 {
	return float64(byteCount) * 8 / 1e6 / duration.Seconds()
}

func generateSeed() (seed [32]byte) {
	_, _ = cryptorand.Read(seed[:]) // crypto/rand.Read never fails.
	return seed
}

func (f *flow) runTransfer(t transfer) (transferResult, error) {
	writer, reader := f.getEnds(t.direction)
	seed, writeResult := generateSeed(), make(chan error, 1)
	go func() {
		_, err := io.CopyN(writer, rand.NewChaCha8(seed), t.size)
		if err == nil {
			err = writer.CloseWrite()
		}
		writeResult <- err
	}()
	result, err := t.verifyStream(reader, seed)
	if err == nil {
		err = <-writeResult
	}
	return result, err
}

// verifyStream expects exactly t.size bytes of seed's ChaCha8 stream, then EOF.
func (t transfer) verifyStream(reader net.Conn, seed [32]byte) (result transferResult, err error) {
	actual, expected := make([]byte, readBufferSize), payload.NewRandomStream(seed, uint64(t.size))
	startTime := time.Now()
	for offset := int64(0); ; {
		if t.injectFault != nil && offset >= t.faultOffset {
			if err := t.injectFault(); err != nil {
				return result, err
			}
			t.injectFault, result.maxGap = nil, 0
		}
		_ = reader.SetReadDeadline(time.Now().Add(ioTimeout)) // Read reports a closed connection.
		count, err := reader.Read(actual)
		elapsed := time.Since(startTime)
		if err := expected.VerifyBytes(actual[:count]); err != nil {
			return result, fmt.Errorf("%s: %w", t.direction, err)
		}
		if errors.Is(err, io.EOF) && offset == t.size {
			return result, nil
		} else if err != nil {
			return result, fmt.Errorf("%s at offset %d of %d: %w", t.direction, offset, t.size, err)
		}
		offset += int64(count)
		result.maxGap, result.duration = max(result.maxGap, elapsed-result.duration), elapsed
		if t.countBytes != nil {
			t.countBytes(count)
		}
	}
}
