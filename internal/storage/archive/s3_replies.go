package archive

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
)

// maxPreamble bounds what may come before a reply's first element.
const maxPreamble = 1 << 20

var errWrongReply = errors.New("the reply is not the one that was asked for")

// checkedReplies refuses a reply with status 200 that is not the document that was asked for. S3 may send an error in
// that way, and a proxy a page of its own. The client would take either for a success, or for a last page with nothing on it.
type checkedReplies struct{ http.RoundTripper }

// documentOf returns how the name of a good reply's first element begins. Stores differ in the rest. It is "" if the reply is empty.
func documentOf(req *http.Request) (prefix string, isObject bool) {
	switch query := req.URL.Query(); {
	case req.Method == http.MethodGet && (query.Has("list-type") || query.Has("versions") || query.Has("uploads")):
		return "List", false
	case req.Method == http.MethodGet || req.Method == http.MethodHead:
		return "", true // its checksums show whether it is the object
	case req.Header.Get("X-Amz-Copy-Source") != "":
		return "Copy", false
	case req.Method == http.MethodPost && query.Has("uploads"):
		return "Initiate", false
	case req.Method == http.MethodPost:
		return "Complete", false
	}
	return "", false
}

func (c checkedReplies) RoundTrip(req *http.Request) (*http.Response, error) {
	resp, err := c.RoundTripper.RoundTrip(req)
	wanted, isObject := documentOf(req)
	if err != nil || isObject || resp.StatusCode != http.StatusOK {
		return resp, err
	}
	var read bytes.Buffer
	root, err := rootElement(io.TeeReader(io.LimitReader(resp.Body, maxPreamble), &read))
	switch {
	case wanted == "" && errors.Is(err, io.EOF) && len(bytes.TrimSpace(read.Bytes())) == 0:
		err = nil
	case errors.Is(err, io.EOF):
		err = errors.New("it has no XML")
	case err == nil && (wanted == "" || !strings.HasPrefix(root, wanted)):
		err = fmt.Errorf("it begins with <%s>", root)
	}
	if err != nil {
		_ = resp.Body.Close()                                // the reply is refused anyway
		return nil, fmt.Errorf("%w: %v", errWrongReply, err) //nolint:errorlint // an EOF would pass for a closed connection
	}
	resp.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(&read, resp.Body), resp.Body}
	return resp, nil
}

func rootElement(document io.Reader) (string, error) {
	for decoder := xml.NewDecoder(document); ; {
		token, err := decoder.Token()
		if err != nil {
			return "", err
		} else if start, ok := token.(xml.StartElement); ok {
			return start.Name.Local, nil
		}
	}
}

// checkRange refuses a reply whose bytes begin elsewhere than was asked. HTTP lets a server or a cache ignore a range,
// and send the whole object.
func checkRange(got string, offset int64, length int) error {
	_, total, _ := strings.Cut(got, "/")
	if size, err := strconv.ParseInt(total, 10, 64); err == nil && size < offset+int64(length) {
		return ErrShort
	}
	if got == "" && offset == 0 || strings.HasPrefix(got, fmt.Sprintf("bytes %d-", offset)) {
		return nil
	}
	return fmt.Errorf("the reply has the range %q, and not the bytes from %d on", got, offset)
}
