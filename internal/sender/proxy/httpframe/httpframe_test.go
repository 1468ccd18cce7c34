package httpframe

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"
)

var sampleResponses = []string{
	"HTTP/1.1 200 OK\r\nContent-Length: 4\r\n\r\nbody",
	"http/1.0 200\nA: 1\n\tfolded\nCONTENT-LENGTH:\n 1\nContent-Length: 1\n\nb",
	"HTTP/1.1 200 OK\r\nContent-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n2;x\r\nab\r\n0\r\nA: 1\r\n\r\n",
	"HTTP/1.1 200 OK\r\nTransfer-Encoding: identity\r\nContent-Length: 1\r\n\r\nb",
	"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2 bytes\r\nab\r\n0\t\r\n\r\n",
	"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2,0\r\nab\r\n0.\r\n\r\n",
	"HTTP/1.1 204 No Content\r\nContent-Length: 4\r\n\r\n",
}

// splitResponse returns the bytes of the first response in input, and the unread ones.
func splitResponse(input io.Reader) (message, rest string, err error) {
	reader := bufio.NewReaderSize(input, 16)
	response := ReadResponse(reader, "GET")
	output := bytes.NewBuffer(response.Encode())
	err = CopyBody(output, reader, response.BodyLength)
	unread, _ := io.ReadAll(reader)
	return output.String(), string(unread), err
}

func TestResponseBoundaries(t *testing.T) {
	for _, expected := range sampleResponses {
		if message, rest, err := splitResponse(strings.NewReader(expected + "next")); err != nil || message != expected || rest != "next" {
			t.Errorf("%q was split into %q and %q, error %v", expected, message, rest, err)
		}
		for size := range len(expected) {
			if _, _, err := splitResponse(strings.NewReader(expected[:size])); err == nil {
				t.Errorf("the truncated response %q counts as complete", expected[:size])
			}
		}
	}
}

func TestChunkSizeWithTwoInterpretationsIsAnError(t *testing.T) {
	input := "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n0x2\r\n\r\n\r\n0\r\n\r\n"
	if _, _, err := splitResponse(strings.NewReader(input)); !errors.Is(err, errChunkSyntax) {
		t.Errorf("error = %v, expected %v", err, errChunkSyntax)
	}
}

func FuzzResponseKeepsItsBytes(f *testing.F) {
	for _, seed := range sampleResponses {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, input string) {
		message, rest, _ := splitResponse(strings.NewReader(input))
		bytewiseMessage, _, _ := splitResponse(iotest.OneByteReader(strings.NewReader(input)))
		if message+rest != input || bytewiseMessage != message {
			t.Fatalf("split into %q and %q, and after %q when read bytewise", message, rest, bytewiseMessage)
		}
	})
}
