package directory

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"

	"lirra.example/lirra/internal/discovery"
)

// bufferSize holds the response to a lookup.
const bufferSize = 8 << 10

var (
	bufferPool = sync.Pool{New: func() any { return new([bufferSize]byte) }}
	writerPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, bufferSize) }}
)

// writeResponse sends content or failure, in one write if it fits bufferSize.
// A *discovery.StatusError selects the status; other failures are bad requests.
func writeResponse(output io.Writer, revision uint64, content []byte, failure error, isLast bool) error {
	status, contentType := discovery.StatusError{Code: http.StatusOK}, "application/octet-stream"
	if failure != nil {
		if refusal, isRefusal := errors.AsType[*discovery.StatusError](failure); isRefusal {
			status = *refusal
		} else {
			status = discovery.StatusError{Code: http.StatusBadRequest, Message: failure.Error()}
		}
		content, contentType = []byte(status.Message+"\n"), "text/plain; charset=utf-8"
	}
	writer := writerPool.Get().(*bufio.Writer)
	defer writerPool.Put(writer)
	writer.Reset(output)
	defer writer.Reset(nil)
	fmt.Fprintf(writer, "HTTP/1.1 %d %s\r\n"+discovery.RevisionHeader+": %d\r\nContent-Type: %s\r\nContent-Length: %d\r\n",
		status.Code, http.StatusText(status.Code), revision, contentType, len(content))
	if status.RetryAfter > 0 {
		fmt.Fprintf(writer, "Retry-After: %d\r\n", int(status.RetryAfter.Seconds()))
	}
	if isLast {
		fmt.Fprint(writer, "Connection: close\r\n")
	}
	fmt.Fprint(writer, "\r\n")
	_, _ = writer.Write(content) // Flush returns the error.
	return writer.Flush()
}

// readBody allocates the announced size, so endpoints call it after authorization.
func (r *apiRequest) readBody(maxSize int64) ([]byte, error) {
	if r.ContentLength < 0 || r.ContentLength > maxSize {
		return nil, fmt.Errorf("the request needs a Content-Length of at most %d", maxSize)
	}
	if r.isAwaitingContinue {
		if _, err := io.WriteString(r.connection.stream, "HTTP/1.1 100 Continue\r\n\r\n"); err != nil {
			return nil, err
		}
		r.isAwaitingContinue = false
	}
	body := make([]byte, r.ContentLength)
	_, err := io.ReadFull(discovery.ProgressReader{Reader: r.Body, OnProgress: func() { r.connection.setTimeout(discovery.StallTimeout) }}, body)
	return body, err
}

// discardBody reads up to maxSize bytes of the body, and reports whether that was the rest of it.
func (r *apiRequest) discardBody(maxSize int64) bool {
	if r.ContentLength < 0 || r.isAwaitingContinue {
		return false
	}
	_, err := io.CopyN(io.Discard, r.Body, maxSize+1)
	return errors.Is(err, io.EOF)
}
