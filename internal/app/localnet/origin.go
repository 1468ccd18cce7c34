package localnet

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strconv"
	"time"

	"lirra.example/lirra/internal/app/config"
)

// NewPayloadReader returns the endless pseudorandom stream whose prefixes the origin serves.
func NewPayloadReader() io.Reader { return rand.NewChaCha8([32]byte{}) }

// NewOriginHandler serves a greeting at / and SIZE bytes of payload at /bytes/SIZE.
func NewOriginHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintln(writer, "Hello from Lirra's built-in origin.")
	})
	mux.HandleFunc("GET /bytes/{size}", func(writer http.ResponseWriter, request *http.Request) {
		size, err := config.ParseSize(request.PathValue("size"))
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		writer.Header().Set("Content-Type", "application/octet-stream")
		writer.Header().Set("Content-Length", strconv.FormatInt(size, 10))
		if request.Method != http.MethodHead {
			_, _ = io.CopyN(writer, NewPayloadReader(), size) // It fails only if the client has disconnected.
		}
	})
	return mux
}

// StartOrigin serves NewOriginHandler on a free loopback port until the listener is closed.
func StartOrigin() (net.Listener, error) {
	listener, err := net.Listen("tcp", freeLoopbackAddress)
	if err != nil {
		return nil, fmt.Errorf("start the built-in origin: %w", err)
	}
	server := &http.Server{Handler: NewOriginHandler(), ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }()
	return listener, nil
}
