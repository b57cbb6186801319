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
