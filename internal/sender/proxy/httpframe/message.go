package httpframe

import (
	"bufio"
	"errors"
	"net/http"
	"regexp"
	"strconv"
	"strings"
)

var (
	// requestLinePattern permits spaces in the target, which some clients do not escape.
	requestLinePattern   = regexp.MustCompile(`^([^ \t]+)[ \t]+([^\r\n]+?)[ \t]+((?i:HTTP)/\d(?:\.\d)?)[ \t]*(\r?\n)$`)
	statusLinePattern    = regexp.MustCompile(`^((?i:HTTP)/[\d.]+)[ \t]+(\d{3})`)
	httpTransportPattern = regexp.MustCompile(`(?i)^(h2c?|HTTP|TLS)([/-]|$)`)
	// regularHeadPattern excludes what parsers treat differently: a bare CR, a folded line, and a field whose name is no token.
	regularHeadPattern = regexp.MustCompile(`^HTTP/1\.[01] \d{3}( [^\r\n]*)?\r?\n([\w!#$%&'*+.^\x60|~-]+:[^\r\n\x00]*\r?\n)*\r?\n$`)
)

// Request is the head of a request.
type Request struct {
	Head
	Method, Target, Version string
	BodyLength              BodyLength
	// IsLast means that the client sends no further request on the connection.
	IsLast     bool
	lineEnding string
}

// ParseRequest interprets head as a request.
func ParseRequest(head Head) (request Request, err error) {
	match := requestLinePattern.FindStringSubmatch(head.StartLine)
	if match == nil {
		return request, errors.New("the request line is not METHOD TARGET HTTP/VERSION")
	}
	request = Request{Head: head, Method: match[1], Target: match[2], Version: match[3], lineEnding: match[4], IsLast: head.isLastMessage(match[3], "Connection", "Proxy-Connection")}
	request.BodyLength, err = head.getBodyLength(0)
	if head.hasConflictingCoding(request.Version) || head.hasIrregularLengthField() {
		err = errAmbiguousLength
	}
	return request, err
}

// SetTarget replaces the target in the request line.
func (r *Request) SetTarget(target string) {
	r.Target, r.StartLine = target, r.Method+" "+target+" "+r.Version+r.lineEnding
}

// UpgradesHTTP reports whether the request offers another transport for HTTP itself, such as h2c. After such
// an upgrade, a proxy's client would continue to use the connection for its requests to all origins.
func (r *Request) UpgradesHTTP() bool {
	for protocol := range r.iterateValues("Upgrade") {
		if httpTransportPattern.MatchString(protocol) {
			return true
		}
	}
	return false
}

// Response is the head of a response.
type Response struct {
	Head
	// Status is zero if the bytes are not a complete HTTP/1 head. BodyLength is then UntilEOF.
	Status     int
	BodyLength BodyLength
	// IsAmbiguous means that the fields do not determine one body length.
	IsAmbiguous bool
	// IsRegular means that every client finds the same end as BodyLength does.
	IsRegular bool
	// IsLast means that the server ends the connection after this response.
	IsLast bool
}

// IsInterim reports whether another response to the same request follows.
func (r Response) IsInterim() bool {
	return r.Status/100 == 1 && r.Status != http.StatusSwitchingProtocols
}

// SetLast tells the client to send no further request on the connection.
func (r *Response) SetLast() {
	if !r.IsLast || !r.HasToken("Connection", "close") {
		r.RemoveFields("Connection")
		r.RemoveFields("Proxy-Connection")
		r.AddField("Connection", "close")
	}
	r.IsLast = true
}

// hasPrefix compares without case, and waits for further bytes only while those so far match.
func hasPrefix(reader *bufio.Reader, prefix string) bool {
	for size := 1; size <= len(prefix); size++ {
		if next, _ := reader.Peek(size); !strings.EqualFold(string(next), prefix[:size]) {
			return false
		}
	}
	return true
}

// ReadResponse reads the head of a response to a request with the given method. The errors of
// reader's source must be sticky: they are left to the next read.
func ReadResponse(reader *bufio.Reader, method string) Response {
	if !hasPrefix(reader, "HTTP/") {
		return Response{BodyLength: UntilEOF}
	}
	head, err := ReadHead(reader)
	match := statusLinePattern.FindStringSubmatch(head.StartLine)
	if err != nil || match == nil {
		return Response{Head: head, BodyLength: UntilEOF}
	}
	response := Response{Head: head, IsLast: head.isLastMessage(match[1], "Connection")}
	switch response.Status, _ = strconv.Atoi(match[2]); {
	case response.Status == http.StatusSwitchingProtocols:
		response.BodyLength = UntilEOF
	case response.IsInterim(), method == http.MethodHead, response.Status == http.StatusNoContent, response.Status == http.StatusNotModified:
	default:
		response.BodyLength, err = head.getBodyLength(UntilEOF)
		response.IsAmbiguous = err != nil || head.hasConflictingCoding(match[1]) ||
			response.Status == http.StatusResetContent && response.BodyLength != 0
	}
	response.IsRegular = !response.IsAmbiguous && regularHeadPattern.Match(head.Encode())
	return response
}
