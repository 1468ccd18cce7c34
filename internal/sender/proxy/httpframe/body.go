package httpframe

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
	"math"
	"strconv"
	"strings"
)

// BodyLength is a byte count or one of the constants.
type BodyLength int64

// The lengths that are not known in advance.
const (
	Chunked  BodyLength = -1
	UntilEOF BodyLength = -2
)

var (
	errAmbiguousLength = errors.New("Content-Length and Transfer-Encoding do not determine one body length")
	errChunkSyntax     = errors.New("malformed chunked body")
)

// getBodyLength returns defaultLength if the head has neither Transfer-Encoding nor Content-Length.
func (h Head) getBodyLength(defaultLength BodyLength) (BodyLength, error) {
	lastCoding := "identity"
	for coding := range h.iterateValues("Transfer-Encoding") {
		lastCoding = coding
	}
	if strings.EqualFold(lastCoding, "chunked") {
		return Chunked, nil
	} else if !strings.EqualFold(lastCoding, "identity") {
		return UntilEOF, errAmbiguousLength
	}
	length, hasLength := defaultLength, false
	for value := range h.iterateValues("Content-Length") {
		count, err := strconv.ParseUint(value, 10, 63)
		if err != nil || hasLength && BodyLength(count) != length {
			return UntilEOF, errAmbiguousLength
		}
		length, hasLength = BodyLength(count), true
	}
	if h.HasToken("Transfer-Encoding", "chunked") {
		return UntilEOF, errAmbiguousLength
	}
	return length, nil
}

// hasConflictingCoding reports whether a recipient may frame the body by something other than its Transfer-Encoding.
func (h Head) hasConflictingCoding(version string) bool {
	return h.HasField("Transfer-Encoding") &&
		(h.HasField("Content-Length") || !h.HasToken("Transfer-Encoding", "chunked") || !strings.EqualFold(version, "HTTP/1.1"))
}

// hasIrregularLengthField reports whether a field that determines the body's length is folded or has white space around its name.
func (h Head) hasIrregularLengthField() bool {
	for field := range h.iterateFields() {
		for _, name := range [...]string{"Content-Length", "Transfer-Encoding"} {
			if _, hasName := cutField(field, name); hasName && (field[len(name)] != ':' || strings.Count(field, "\n") > 1) {
				return true
			}
		}
	}
	return false
}

// CopyBody copies one body, including any chunk framing and trailers, and leaves reader at its end.
// It writes what it has before every blocking read. It returns io.EOF if the input ends first, as it always does with UntilEOF.
func CopyBody(output io.Writer, reader *bufio.Reader, length BodyLength) error {
	copier := bodyCopier{output: output, reader: reader}
	switch length {
	case Chunked:
		copier.copyChunks()
	case UntilEOF:
		copier.copyBytes(math.MaxUint64)
	default:
		copier.copyBytes(uint64(length))
	}
	copier.flush()
	return copier.err
}

// bodyCopier writes directly from reader's buffer, once per read. After an error, which it keeps, its methods do nothing.
type bodyCopier struct {
	output io.Writer
	reader *bufio.Reader
	// scannedSize counts the buffered bytes that belong to the body and are not yet written.
	scannedSize int
	err         error
}

func (c *bodyCopier) flush() {
	if scanned, _ := c.reader.Peek(c.scannedSize); len(scanned) > 0 {
		if _, err := c.output.Write(scanned); err != nil {
			c.err = err
		}
		_, _ = c.reader.Discard(c.scannedSize)
		c.scannedSize = 0
	}
}

// peekBytes returns at least one byte after the scanned ones, or nil after an error.
func (c *bodyCopier) peekBytes() []byte {
	if c.scannedSize == c.reader.Buffered() {
		if c.flush(); c.err == nil {
			_, c.err = c.reader.Peek(1)
		}
	}
	if c.err != nil {
		return nil
	}
	buffered, _ := c.reader.Peek(c.reader.Buffered())
	return buffered[c.scannedSize:]
}

func (c *bodyCopier) copyBytes(count uint64) {
	for count > 0 && c.err == nil {
		size := min(uint64(len(c.peekBytes())), count)
		c.scannedSize += int(size)
		count -= size
	}
}

func (c *bodyCopier) copyLine() string {
	var line []byte
	for c.err == nil && !bytes.HasSuffix(line, []byte{'\n'}) {
		part := c.peekBytes()
		if index := bytes.IndexByte(part, '\n'); index >= 0 {
			part = part[:index+1]
		}
		c.scannedSize += len(part)
		if line = append(line, part...); len(line) > MaxHeadSize {
			c.err = ErrHeadTooLarge
		}
	}
	return string(line)
}

func (c *bodyCopier) copyChunks() {
	for c.err == nil {
		// Like curl, this ignores any text after the size. An x stays, and is an error: clients disagree on the size 0x4.
		line := strings.TrimSpace(c.copyLine())
		size, err := strconv.ParseUint(strings.TrimSuffix(line, strings.TrimLeft(line, "0123456789abcdefABCDEFxX")), 16, 63)
		if err != nil {
			c.err = cmp.Or(c.err, errChunkSyntax)
		} else if size == 0 {
			break
		}
		if c.copyBytes(size); !isEmptyLine(c.copyLine()) {
			c.err = cmp.Or(c.err, errChunkSyntax)
		}
	}
	// The trailer section ends with an empty line.
	for isComplete := false; c.err == nil && !isComplete; {
		isComplete = isEmptyLine(c.copyLine())
	}
}
