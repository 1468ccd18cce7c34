package identity

import (
	"bufio"
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

// recordsFilePrefix precedes the base64 of the records in the encoding of encodeFile.
const recordsFilePrefix = `{"format_version":3,"records":"`

// fileBufferSize is a multiple of the 4 characters in a group of base64.
const fileBufferSize = 64 << 10

// recordsFile is the stored and transferred form of a RecordSet. A transfer may lack the manifest and any records.
type recordsFile struct {
	formatHeader
	// Records ends with their CRC-32.
	Records  []byte          `json:"records"`
	Manifest json.RawMessage `json:"signed_manifest"`
}

func encodeFile(signedManifest []byte, records []*record) []byte {
	buffer := bytes.NewBuffer(make([]byte, 0, base64.StdEncoding.EncodedLen(countRecordBytes(records))+len(signedManifest)+128))
	_ = writeFile(buffer, signedManifest, records) // Writing to a bytes.Buffer cannot fail.
	return buffer.Bytes()
}

func writeFile(output io.Writer, signedManifest []byte, records []*record) error {
	// A bufio.Writer keeps its first error for Flush.
	text, checksum := bufio.NewWriterSize(output, fileBufferSize), crc32.NewIEEE()
	_, _ = text.WriteString(recordsFilePrefix)
	encoder := base64.NewEncoder(base64.StdEncoding, text)
	packed := bufio.NewWriter(io.MultiWriter(encoder, checksum))
	for _, r := range records {
		_, _ = packed.Write(r.encoded)
	}
	_ = packed.Flush()
	_, _ = encoder.Write(checksum.Sum(nil))
	_ = encoder.Close()
	if _ = text.WriteByte('"'); signedManifest != nil {
		_, _ = fmt.Fprintf(text, `,"signed_manifest":%s`, signedManifest)
	}
	_ = text.WriteByte('}')
	return text.Flush()
}

// readCanonicalFile reads what writeFile has written, in size bytes. It keeps the records away from encoding/json
// and their text out of memory, either of which would take most of a command's time.
func readCanonicalFile(input io.Reader, size int) (file recordsFile, isValid bool) {
	text := bufio.NewReaderSize(input, fileBufferSize)
	if prefix, _ := text.Peek(len(recordsFilePrefix)); string(prefix) != recordsFilePrefix || size > MaxManifestSize {
		return file, false
	}
	_, _ = text.Discard(len(recordsFilePrefix)) // They are buffered.
	records := make([]byte, 0, base64.StdEncoding.DecodedLen(size))
	for isLast := false; !isLast; {
		chunk, _ := text.Peek(fileBufferSize) // A failed read gives a short chunk.
		var err error
		if chunk, _, isLast = bytes.Cut(chunk, []byte(`"`)); !isLast && len(chunk) < fileBufferSize {
			return file, false
		} else if records, err = base64.StdEncoding.AppendDecode(records, chunk); err != nil {
			return file, false
		}
		_, _ = text.Discard(len(chunk))
	}
	rest, err := io.ReadAll(text)
	isValid = err == nil && json.Unmarshal(append([]byte(recordsFilePrefix), rest...), &file) == nil
	file.Records = records
	return file, isValid
}

// openFile verifies the manifest in content, which has any format, and returns the unverified records.
func openFile(content []byte, root ed25519.PublicKey) (opened documents, encodedRecords []byte, _ error) {
	if len(content) > MaxManifestSize {
		return opened, nil, fmt.Errorf("manifest has %d bytes, more than the limit of %d", len(content), MaxManifestSize)
	}
	file, isCanonical := readCanonicalFile(bytes.NewReader(content), len(content))
	var err error
	if !isCanonical {
		file = recordsFile{}
		err = decodeJSON(content, &file)
	}
	if err != nil {
		return opened, nil, fmt.Errorf("decode manifest: %w", err)
	} else if file.FormatVersion != recordsFormatVersion {
		if opened, err = openHeads(content, root); opened.complete != nil {
			encodedRecords = appendSection([]byte{recordKindSnapshot}, opened.complete)
		}
		return opened, encodedRecords, err
	}
	return file.verifyManifest(root)
}

// verifyManifest is openFile for a decoded file.
func (file recordsFile) verifyManifest(root ed25519.PublicKey) (opened documents, encodedRecords []byte, err error) {
	size := len(file.Records) - crc32.Size
	if size < 0 || crc32.ChecksumIEEE(file.Records[:size]) != binary.BigEndian.Uint32(file.Records[size:]) {
		return opened, nil, errors.New("decode manifest: the checksum of the records is wrong")
	}
	if file.Manifest != nil {
		opened, err = openHeads(file.Manifest, root)
	}
	opened.hasRecords = true
	return opened, file.Records[:size], err
}
