package directory

import (
	"crypto/tls"
	"math/rand/v2"
	"runtime"
	runtimemetrics "runtime/metrics"
	"sync"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/machine"
)

const (
	saturationSampleInterval = 10 * time.Millisecond
	maxRunnablePerCore       = 8
	// Refusals start after burstTolerance of saturation, and grow to maxRefusalFraction within refusalRampDuration.
	burstTolerance      = 500 * time.Millisecond
	refusalRampDuration = time.Second
	maxRefusalFraction  = 0.9
)

// handshakeAdmission measures saturation, because no fixed rate fits every processor.
type handshakeAdmission struct {
	isSaturated func() bool

	mutex     sync.Mutex
	sampledAt time.Time
	// saturation is the time spent saturated minus the time spent otherwise.
	saturation time.Duration
}

func isRunQueueLong() bool {
	samples := []runtimemetrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	runtimemetrics.Read(samples)
	return samples[0].Value.Uint64() > uint64(maxRunnablePerCore*runtime.GOMAXPROCS(0))
}

func (a *handshakeAdmission) getRefusalFraction(now time.Time) float64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if elapsed := now.Sub(a.sampledAt); elapsed >= saturationSampleInterval {
		a.sampledAt = now
		// A long interval without a handshake was idle, whatever the run queue holds at its end.
		if elapsed < burstTolerance/2 && a.isSaturated() {
			a.saturation = min(a.saturation+elapsed, burstTolerance+refusalRampDuration)
		} else {
			a.saturation = max(a.saturation-elapsed, 0)
		}
	}
	return maxRefusalFraction * float64(max(a.saturation-burstTolerance, 0)) / float64(refusalRampDuration)
}

// admitHandshake refuses before the key exchange, after which a refusal costs
// almost as much as an answer. crypto/tls sends the error as an internal_error alert.
func (s *Server) admitHandshake(*tls.ClientHelloInfo) (*tls.Config, error) {
	if rand.Float64() < s.admission.getRefusalFraction(time.Now()) {
		s.metrics.refusals.Inc()
		return nil, discovery.ErrHandshakeRefused
	}
	return nil, nil
}

// requestLimiter limits the requests of all users. rate.Limiter exceeds its
// limit under contention, because late callers move its clock backward.
type requestLimiter struct {
	limit machine.RateLimit

	mutex  sync.Mutex
	bucket machine.TokenBucket
}

func (l *requestLimiter) admitRequest() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.bucket.Take(machine.Time(time.Since(processStart)), l.limit, 1)
}
