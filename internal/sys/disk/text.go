package disk

import (
	"bytes"
	"fmt"
	"os"
)

// ReadText reads a file that people handle, without the byte order mark that some editors put first. It refuses UTF-16, which Windows PowerShell writes.
func ReadText(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	if bytes.HasPrefix(text, []byte{0xff, 0xfe}) || bytes.HasPrefix(text, []byte{0xfe, 0xff}) {
		return nil, fmt.Errorf("%s is in UTF-16: save it as UTF-8", path)
	}
	return bytes.TrimPrefix(text, []byte("\uFEFF")), err
}

// ReadPEM is ReadText for a file that may have been joined from several, each with a mark. A block behind one would be passed over.
func ReadPEM(path string) ([]byte, error) {
	text, err := ReadText(path)
	return bytes.ReplaceAll(text, []byte("\uFEFF"), nil), err
}
