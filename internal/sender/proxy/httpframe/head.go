// Package httpframe finds the boundaries of HTTP/1 messages without altering their bytes.
// net/http cannot do that: it normalizes what it parses, and rejects messages that curl and browsers accept.
package httpframe

import (
	"bufio"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// MaxHeadSize limits a start line with its header fields. It exceeds the limits of curl and Chromium for responses.
const MaxHeadSize = 320 << 10

// ErrHeadTooLarge reports a head or a line that exceeds MaxHeadSize.
var ErrHeadTooLarge = fmt.Errorf("the header exceeds %d bytes", MaxHeadSize)

// Head is the start line and header section of a message. Every string includes its line ending.
type Head struct {
	StartLine string
	// Fields has one element per field, with its continuation lines.
	Fields []string
	// EndLine is the empty line. After an error it holds the incomplete line instead.
	EndLine string
}

// readLine returns the bytes up to and including LF. After an error it returns those that it has read.
func readLine(reader *bufio.Reader, maxSize int) (string, error) {
	var line strings.Builder
	for {
		part, err := reader.ReadSlice('\n')
		if line.Write(part); line.Len() > maxSize {
			err = ErrHeadTooLarge
		}
		if !errors.Is(err, bufio.ErrBufferFull) {
			return line.String(), err
		}
	}
}

func isEmptyLine(line string) bool { return line == "\r\n" || line == "\n" }

// SkipEmptyLines returns nil once the next byte is neither CR nor LF.
func SkipEmptyLines(reader *bufio.Reader) error {
	for {
		next, err := reader.Peek(1)
		if err != nil || next[0] != '\r' && next[0] != '\n' {
			return err
		}
		_, _ = reader.Discard(1)
	}
}

// ReadHead reads one head. After an error the result holds all bytes that were consumed.
func ReadHead(reader *bufio.Reader) (head Head, err error) {
	head.StartLine, err = readLine(reader, MaxHeadSize)
	var section strings.Builder
	var fieldStart int
	for err == nil {
		head.EndLine, err = readLine(reader, MaxHeadSize-len(head.StartLine)-section.Len())
		if err != nil || isEmptyLine(head.EndLine) {
			break
		}
		if isContinuation := head.EndLine[0] == ' ' || head.EndLine[0] == '\t'; !isContinuation || len(head.Fields) == 0 {
			fieldStart, head.Fields = section.Len(), append(head.Fields, "")
		}
		section.WriteString(head.EndLine)
		head.Fields[len(head.Fields)-1] = section.String()[fieldStart:]
	}
	return head, err
}

// Encode returns the bytes of the head.
func (h Head) Encode() []byte { return []byte(h.StartLine + strings.Join(h.Fields, "") + h.EndLine) }

func cutField(field, name string) (value string, hasName bool) {
	key, value, hasColon := strings.Cut(field, ":")
	return strings.TrimSpace(value), hasColon && strings.EqualFold(strings.TrimSpace(key), name)
}

// ListValues returns the comma-separated elements of all fields with the given name.
func (h Head) ListValues(name string) (values []string) {
	for _, field := range h.Fields {
		if value, hasName := cutField(field, name); hasName {
			for element := range strings.SplitSeq(value, ",") {
				values = append(values, strings.TrimSpace(element))
			}
		}
	}
	return values
}

// HasToken reports whether ListValues(name) contains token, in any case.
func (h Head) HasToken(name, token string) bool {
	return slices.ContainsFunc(h.ListValues(name), func(value string) bool { return strings.EqualFold(value, token) })
}

// RemoveFields removes all fields with the given name.
func (h *Head) RemoveFields(name string) {
	h.Fields = slices.DeleteFunc(h.Fields, func(field string) bool {
		_, hasName := cutField(field, name)
		return hasName
	})
}

// AddField appends a field.
func (h *Head) AddField(name, value string) { h.Fields = append(h.Fields, name+": "+value+"\r\n") }

// isLastMessage reports whether the connection ends after a message of the given protocol version.
func (h Head) isLastMessage(version string) bool {
	hasOption := func(token string) bool {
		return h.HasToken("Connection", token) || h.HasToken("Proxy-Connection", token)
	}
	return !hasOption("keep-alive") && (hasOption("close") || strings.EqualFold(version, "HTTP/1.0"))
}
