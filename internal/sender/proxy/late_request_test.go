package proxy

import (
	"io"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"lirra.example/lirra/internal/testing/knownbug"
)

func TestLatePipelinedRequestDoesNotEndTheWaitForAReader(t *testing.T) {
	knownbug.ExpectFailure(t, "shortage-3", "ends the wait", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			input, application := io.Pipe()
			time.AfterFunc(10*time.Second, func() {
				_, _ = io.WriteString(application, "GET http://h/"+requestEnding)
				_ = application.Close()
			})
			if !discardInput(input, math.MaxInt64) {
				t.Error("one request after 10 s ends the wait")
			}
		})
	})
}
