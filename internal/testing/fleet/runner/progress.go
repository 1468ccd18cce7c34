package runner

import (
	"fmt"
	"io"
	"os"

	"lirra.example/lirra/internal/testing/fleet/checker"
)

// progressLogIntervalS separates the progress lines unless they go to a terminal.
const progressLogIntervalS = 10

// progressPrinter rewrites one line on a terminal, and appends lines anywhere else.
type progressPrinter struct {
	writer          io.Writer
	isTerminal      bool
	endS, previousS float64
	previous        checker.Progress
}

func newProgressPrinter(writer io.Writer, endS float64) *progressPrinter {
	printer := &progressPrinter{writer: writer, endS: endS}
	if file, isFile := writer.(*os.File); isFile {
		info, err := file.Stat()
		printer.isTerminal = err == nil && info.Mode()&os.ModeCharDevice != 0
	}
	return printer
}

func (p *progressPrinter) printProgress(seconds float64, total checker.Progress) {
	elapsed, lineEnd := seconds-p.previousS, "\n"
	if elapsed <= 0 || !p.isTerminal && elapsed < progressLogIntervalS {
		return
	}
	if p.isTerminal {
		lineEnd = "\x1b[K\r"
	}
	_, _ = fmt.Fprintf(p.writer, "%4.0f/%.0f s  %7.1f Mbit/s  %6d open flows  %7d requests  %d failed%s",
		seconds, p.endS, float64(total.GoodputBytes-p.previous.GoodputBytes)*8/1e6/elapsed,
		total.OpenFlowCount, total.CompletedRequestCount, total.FailedRequestCount, lineEnd)
	p.previousS, p.previous = seconds, total
}

func (p *progressPrinter) clearLine() {
	if p.isTerminal {
		_, _ = io.WriteString(p.writer, "\x1b[K")
	}
}
