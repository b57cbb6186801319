package disk

import (
	"bytes"
	"os"
)

// ReadText reads a file that people handle, without the byte order mark that some editors put first.
func ReadText(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	return bytes.TrimPrefix(text, []byte("\uFEFF")), err
}
