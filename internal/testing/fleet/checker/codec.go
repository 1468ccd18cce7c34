package checker

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"io"
)

// maxDecompressedBytes bounds the JSON text that DecodeCompressed accepts.
const maxDecompressedBytes = 64 << 20

// EncodeCompressed returns the gzip-compressed JSON of value, which is or contains an Output.
func EncodeCompressed(value any) ([]byte, error) {
	var buffer bytes.Buffer
	compressor := gzip.NewWriter(&buffer)
	err := errors.Join(json.NewEncoder(compressor).Encode(value), compressor.Close())
	return buffer.Bytes(), err
}

// DecodeCompressed verifies the checksum of a result of EncodeCompressed, and decodes it into target.
func DecodeCompressed(encoded []byte, target any) error {
	decompressor, err := gzip.NewReader(bytes.NewReader(encoded))
	if err != nil {
		return err
	}
	data, err := io.ReadAll(io.LimitReader(decompressor, maxDecompressedBytes))
	if err != nil {
		return err
	}
	return json.Unmarshal(data, target)
}
