package discovery

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net/http"
	"time"

	"lirra.example/lirra/internal/wire"
)

// RequestKind selects what a flow of wire.NetworkDirectory asks for. It travels as the target's port.
type RequestKind uint16

// The kinds of forwarded requests. A user can reach no other part of the directory's API.
const (
	// RequestLookup has the body of LookupPath.
	RequestLookup RequestKind = iota + 1
	// RequestIntroductions has the body of IntroductionsPath.
	RequestIntroductions
	// RequestManifest has the digest of the sender's manifest as its body, and gets the result of ManifestDownloads.GetDownload.
	RequestManifest
)

// MaxForwardedRequestSize bounds the stream of a forwarded request.
const MaxForwardedRequestSize = len(wire.PublicKey{}) + MaxRequestSize

// ErrNoDirectoryAnswer is a gateway's report that no directory has answered it.
var ErrNoDirectoryAnswer = &StatusError{Code: http.StatusBadGateway, Message: "no directory answers the gateway"}

// ForwardedRequest is a sender's request that a gateway passes to a directory. It holds no address of the sender.
type ForwardedRequest struct {
	Kind RequestKind
	// UserKey completes the user's token. The gateway adds the certificate of the session.
	UserKey wire.PublicKey
	Body    []byte
}

// GetTarget returns the target of the flow that carries r.
func (r ForwardedRequest) GetTarget() wire.Target {
	return wire.Target{Network: wire.NetworkDirectory, Port: uint16(r.Kind)}
}

// Encode returns the stream of that flow.
func (r ForwardedRequest) Encode() []byte { return append(r.UserKey[:], r.Body...) }

// ParseForwardedRequest reverses GetTarget and Encode.
func ParseForwardedRequest(target wire.Target, stream []byte) (ForwardedRequest, error) {
	reader, request := wire.NewReader(stream), ForwardedRequest{Kind: RequestKind(target.Port)}
	reader.ReadInto(request.UserKey[:])
	if request.Body = reader.ReadRest(); request.Kind < RequestLookup || request.Kind > RequestManifest {
		reader.Fail()
	}
	return request, reader.Err()
}

// ForwardedResponse is a gateway's answer to a ForwardedRequest.
type ForwardedResponse struct {
	// Revision is that of the gateway's manifest.
	Revision uint64
	// Refusal is nil if Content is the answer.
	Refusal *StatusError
	Content []byte
}

// BuildForwardedResponse returns the response for the result of a call to the directories.
func BuildForwardedResponse(revision uint64, content []byte, err error) ForwardedResponse {
	refusal, isRefusal := errors.AsType[*StatusError](err)
	if err != nil && !isRefusal {
		refusal = ErrNoDirectoryAnswer // The error would name the operator's addresses.
	}
	return ForwardedResponse{revision, refusal, content}
}

// Encode returns the stream of r in parts, which share r.Content.
func (r ForwardedResponse) Encode() [][]byte {
	status, content := StatusError{Code: http.StatusOK}, r.Content
	if r.Refusal != nil {
		status, content = *r.Refusal, []byte(r.Refusal.Message)
	}
	header := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(nil, r.Revision), uint16(status.Code))
	return [][]byte{append(header, byte(min(status.RetryAfter, maxRetryDelay)/time.Second)), content}
}

// ParseForwardedResponse reverses ForwardedResponse.Encode.
func ParseForwardedResponse(stream []byte) (ForwardedResponse, error) {
	reader := wire.NewReader(stream)
	response := ForwardedResponse{Revision: reader.ReadUint(8)}
	code, retrySeconds := int(reader.ReadUint(2)), int(reader.ReadUint(1))
	if content := reader.ReadRest(); code == http.StatusOK {
		response.Content = content
	} else {
		response.Refusal = newStatusError(code, content, retrySeconds)
	}
	return response, reader.Err()
}

// newStatusError bounds the message and the retry delay of a peer's refusal.
func newStatusError(code int, message []byte, retrySeconds int) *StatusError {
	const maxMessageSize = 200
	retryDelay := time.Duration(min(max(retrySeconds, 0), int(maxRetryDelay/time.Second))) * time.Second
	return &StatusError{code, string(bytes.TrimSpace(message[:min(len(message), maxMessageSize)])), retryDelay}
}
