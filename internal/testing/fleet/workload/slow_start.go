package workload

import "time"

// slowStart is the congestion window of one origin connection. The zero value is unlimited.
type slowStart struct{ windowBytes int64 }

// takeRound returns how many of remainingBytes the origin sends in the next round trip. A full window doubles.
func (s *slowStart) takeRound(remainingBytes int64) int64 {
	if s.windowBytes == 0 || remainingBytes < s.windowBytes {
		return remainingBytes
	}
	s.windowBytes *= 2
	return s.windowBytes / 2
}

// skipResponse takes all rounds of a response, and returns the time from the first to the last.
func (s *slowStart) skipResponse(byteCount int64, rtt time.Duration) (duration time.Duration) {
	for byteCount -= s.takeRound(byteCount); byteCount > 0; byteCount -= s.takeRound(byteCount) {
		duration += rtt
	}
	return duration
}

// pipelineResponse takes all rounds of a response, and returns the time from the first until a link of bytesPerS has serialized the last byte.
func (s *slowStart) pipelineResponse(byteCount int64, rtt time.Duration, bytesPerS float64) (duration time.Duration) {
	for roundTime := time.Duration(0); byteCount > 0; roundTime += rtt {
		duration = max(duration, roundTime+getTransferTime(byteCount, bytesPerS))
		byteCount -= s.takeRound(byteCount)
	}
	return duration
}
