// Package httpframe finds the boundaries of HTTP/1 messages without altering their bytes.
// net/http cannot do that: it normalizes what it parses, and rejects messages that curl and browsers accept.
package httpframe

import (
	"bufio"
	"errors"
	"fmt"
	"iter"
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
	// Fields is one string, because a slice of short fields would take many times their size.
	Fields string
	// EndLine is the empty line. After an error it holds the incomplete line instead.
	EndLine string
}

// appendLine adds the bytes up to and including LF to text, and returns them. After an error it returns those that it has read.
func appendLine(text *strings.Builder, reader *bufio.Reader) (string, error) {
	for start := text.Len(); ; {
		part, err := reader.ReadSlice('\n')
		if text.Write(part); text.Len() > MaxHeadSize {
			err = ErrHeadTooLarge
		}
		if !errors.Is(err, bufio.ErrBufferFull) {
			return text.String()[start:], err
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
func ReadHead(reader *bufio.Reader) (Head, error) {
	var text strings.Builder
	_, err := appendLine(&text, reader)
	fieldsStart, lastLine := text.Len(), ""
	for err == nil && !isEmptyLine(lastLine) {
		lastLine, err = appendLine(&text, reader)
	}
	return Head{text.String()[:fieldsStart], text.String()[fieldsStart : text.Len()-len(lastLine)], lastLine}, err
}

// Encode returns the bytes of the head.
func (h Head) Encode() []byte { return []byte(h.StartLine + h.Fields + h.EndLine) }

func cutField(field, name string) (value string, hasName bool) {
	key, value, hasColon := strings.Cut(field, ":")
	return strings.TrimSpace(value), hasColon && strings.EqualFold(strings.TrimSpace(key), name)
}

// iterateFields yields each field with its continuation lines.
func (h Head) iterateFields() iter.Seq[string] {
	return func(yield func(string) bool) {
		start, end := 0, 0
		for line := range strings.Lines(h.Fields) {
			if end += len(line); end < len(h.Fields) && (h.Fields[end] == ' ' || h.Fields[end] == '\t') {
				continue
			}
			if !yield(h.Fields[start:end]) {
				return
			}
			start = end
		}
	}
}

// iterateValues yields the comma-separated elements of all fields with the given name.
func (h Head) iterateValues(name string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for field := range h.iterateFields() {
			if value, hasName := cutField(field, name); hasName {
				for element := range strings.SplitSeq(value, ",") {
					if !yield(strings.TrimSpace(element)) {
						return
					}
				}
			}
		}
	}
}

// FindValue returns the first comma-separated element of the fields with the given name.
func (h Head) FindValue(name string) (value string, found bool) {
	for value := range h.iterateValues(name) {
		return value, true
	}
	return "", false
}

// HasField reports whether a field has the given name.
func (h Head) HasField(name string) bool {
	_, found := h.FindValue(name)
	return found
}

// HasToken reports whether token, in any case, is a comma-separated element of a field with the given name.
func (h Head) HasToken(name, token string) bool {
	for value := range h.iterateValues(name) {
		if strings.EqualFold(value, token) {
			return true
		}
	}
	return false
}

// RemoveFields removes all fields with the given name.
func (h *Head) RemoveFields(name string) {
	var kept strings.Builder
	for field := range h.iterateFields() {
		if _, hasName := cutField(field, name); !hasName {
			kept.WriteString(field)
		}
	}
	h.Fields = kept.String()
}

// AddField appends a field.
func (h *Head) AddField(name, value string) { h.Fields += name + ": " + value + "\r\n" }

// isLastMessage reports whether the connection ends after a message of the given protocol version, by the options in the fields with optionNames.
func (h Head) isLastMessage(version string, optionNames ...string) bool {
	hasOption := func(token string) bool {
		return slices.ContainsFunc(optionNames, func(name string) bool { return h.HasToken(name, token) })
	}
	return !hasOption("keep-alive") && (hasOption("close") || strings.EqualFold(version, "HTTP/1.0"))
}
