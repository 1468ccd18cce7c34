package directory

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"

	"lirra.example/lirra/internal/discovery"
)

// endpoint returns a response's body, which it may append to the empty buffer.
// A *discovery.StatusError selects the status; other errors are bad requests.
type endpoint func(request *http.Request, buffer []byte) ([]byte, error)

// bufferSize holds the response to a lookup.
const bufferSize = 8 << 10

var bufferPool = sync.Pool{New: func() any { return new([bufferSize]byte) }}

var binaryContentType = []string{"application/octet-stream"}

func (s *Server) wrapEndpoint(handle endpoint) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		buffer := bufferPool.Get().(*[bufferSize]byte)
		defer bufferPool.Put(buffer)
		getConnection(request).requestCount++
		content, err := handle(request, buffer[:0])
		header := writer.Header()
		header[discovery.SerialHeader] = []string{strconv.FormatUint(s.config.Store.Get().Serial, 10)}
		if err != nil {
			writeError(writer, err)
			return
		}
		header["Content-Type"], header["Content-Length"] = binaryContentType, []string{strconv.Itoa(len(content))}
		_, _ = writer.Write(content) // A client that has left needs no answer.
	}
}

func writeError(writer http.ResponseWriter, err error) {
	refusal, isRefusal := errors.AsType[*discovery.StatusError](err)
	if !isRefusal {
		refusal = &discovery.StatusError{Code: http.StatusBadRequest, Message: err.Error()}
	}
	if refusal.RetryAfter > 0 {
		writer.Header().Set("Retry-After", strconv.Itoa(int(refusal.RetryAfter.Seconds())))
	}
	http.Error(writer, refusal.Message, refusal.Code)
}

// readBody allocates the announced size, so endpoints call it after authorization.
func readBody(request *http.Request, maxSize int64) ([]byte, error) {
	if request.ContentLength < 0 || request.ContentLength > maxSize {
		return nil, fmt.Errorf("the request needs a Content-Length of at most %d", maxSize)
	}
	body := make([]byte, request.ContentLength)
	_, err := io.ReadFull(request.Body, body)
	return body, err
}
