package audit

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"time"
)

const (
	chunkSize      = 32 << 10
	pacedChunkSize = 500
	paceInterval   = 100 * time.Millisecond
	// minRecordedGap keeps records small.
	minRecordedGap Seconds = 0.5
)

// Plan describes a flow. The client sends it as a fixed-size header.
type Plan struct {
	ID                         FlowID
	UploadBytes, DownloadBytes int64
	// ResponseDelay precedes the origin's first byte, or its FIN if it sends none.
	ResponseDelay time.Duration `json:",omitempty"`
	// ReadDelay precedes the first read at both ends.
	ReadDelay time.Duration `json:",omitempty"`
	// IsPaced makes both ends write one small chunk per paceInterval.
	IsPaced bool `json:",omitempty"`
	// RespondsAfterEOF makes the origin wait for the client's FIN.
	RespondsAfterEOF bool `json:",omitempty"`
	// EndsWithReset makes the origin reset the connection instead of sending a FIN.
	EndsWithReset bool `json:",omitempty"`
	// IsOneWay makes the only end with bytes close right after them. The other end sends no FIN before its EOF.
	IsOneWay bool `json:",omitempty"`
}

func newContent(id FlowID, isUpload bool) *rand.ChaCha8 {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], uint64(id))
	if isUpload {
		seed[8] = 1
	}
	return rand.NewChaCha8(seed)
}

func (r *Record) isClient() bool { return r.Client != "" }

// exchangeContent runs one end of the flow and fills in the record.
func (r *Record) exchangeContent(conn *net.TCPConn) {
	byteCount := r.Plan.UploadBytes
	if !r.isClient() {
		byteCount = r.Plan.DownloadBytes
	}
	if r.Plan.IsOneWay && byteCount > 0 {
		r.Outcome = OutcomeClosed
		if err := r.writeContent(conn, byteCount); err != nil {
			r.Outcome, r.Error = OutcomeReset, err.Error()
		}
		r.EndTime = GetTime()
		return
	}
	readDone := make(chan struct{})
	go func() {
		defer close(readDone)
		time.Sleep(r.Plan.ReadDelay)
		r.Outcome = r.verifyContent(conn)
		r.ReadEndTime = GetTime()
		if r.Outcome != OutcomeEOF {
			resetConnection(conn)
		}
	}()
	if r.Plan.IsOneWay || r.Plan.RespondsAfterEOF && !r.isClient() {
		<-readDone
	}
	if !r.isClient() {
		time.Sleep(r.Plan.ResponseDelay)
	}
	err := r.writeContent(conn, byteCount)
	<-readDone
	if r.EndTime = GetTime(); err == nil {
		return
	}
	r.Error = err.Error()
	// The kernel reports a reset once. If a write gets it, the next read returns EOF.
	if r.Outcome == OutcomeEOF && errors.Is(err, syscall.ECONNRESET) {
		r.Outcome = OutcomeReset
	}
}

func resetConnection(conn *net.TCPConn) {
	_ = conn.SetLinger(0) // It fails only on a closed connection.
	_ = conn.Close()
}

func (r *Record) writeContent(conn *net.TCPConn, byteCount int64) error {
	content, buffer := newContent(r.Plan.ID, r.isClient()), make([]byte, chunkSize)
	if r.Plan.IsPaced {
		buffer = buffer[:pacedChunkSize]
	}
	for r.FirstWriteTime = GetTime(); r.WrittenBytes < byteCount; {
		chunk := buffer[:min(int64(len(buffer)), byteCount-r.WrittenBytes)]
		_, _ = content.Read(chunk) // ChaCha8.Read never fails.
		count, err := conn.Write(chunk)
		if r.WrittenBytes += int64(count); err != nil {
			return err
		}
		if r.Plan.IsPaced {
			time.Sleep(paceInterval)
		}
	}
	if r.Plan.EndsWithReset && !r.isClient() {
		resetConnection(conn)
		return nil
	}
	err := conn.CloseWrite()
	if err == nil {
		r.FINTime = GetTime()
	}
	return err
}

func (r *Record) verifyContent(conn *net.TCPConn) Outcome {
	content, received, expected := newContent(r.Plan.ID, !r.isClient()), make([]byte, chunkSize), make([]byte, chunkSize)
	for {
		start := GetTime()
		count, err := conn.Read(received)
		if end := GetTime(); end-start >= minRecordedGap {
			r.Gaps = append(r.Gaps, Gap{start, end, r.ReadBytes})
		}
		_, _ = content.Read(expected[:count])
		if !bytes.Equal(received[:count], expected[:count]) {
			return OutcomeCorrupt
		}
		switch r.ReadBytes += int64(count); {
		case errors.Is(err, io.EOF):
			return OutcomeEOF
		case errors.Is(err, os.ErrDeadlineExceeded):
			return OutcomeTimeout
		case err != nil:
			return OutcomeReset
		}
	}
}
