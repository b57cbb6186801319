package archive

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
)

// maxPreamble bounds what may come before a listing's first element.
const maxPreamble = 1 << 20

// checkedListings refuses a reply with status 200 that is not the listing that was asked for. S3 may send an error in
// that way, and a proxy a page of its own. The client would take either for a last page with nothing on it.
type checkedListings struct{ http.RoundTripper }

func (c checkedListings) RoundTrip(req *http.Request) (*http.Response, error) {
	resp, err := c.RoundTripper.RoundTrip(req)
	query := req.URL.Query()
	isListing := req.Method == http.MethodGet && (query.Has("list-type") || query.Has("versions") || query.Has("uploads"))
	if err != nil || !isListing || resp.StatusCode != http.StatusOK {
		return resp, err
	}
	var read bytes.Buffer
	root, err := rootElement(io.TeeReader(io.LimitReader(resp.Body, maxPreamble), &read))
	if err == nil && !strings.HasPrefix(root, "List") { // stores differ in the rest of the name
		err = fmt.Errorf("it begins with <%s>", root)
	}
	if err != nil {
		_ = resp.Body.Close()                                         // the reply is refused anyway
		return nil, fmt.Errorf("the reply is not a listing: %v", err) //nolint:errorlint // an EOF would pass for a closed connection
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
func checkRange(reply http.Header, offset int64, length int) error {
	got := reply.Get("Content-Range")
	_, total, _ := strings.Cut(got, "/")
	if size, err := strconv.ParseInt(total, 10, 64); err == nil && size < offset+int64(length) {
		return ErrShort
	}
	if got == "" && offset == 0 || strings.HasPrefix(got, fmt.Sprintf("bytes %d-", offset)) {
		return nil
	}
	return fmt.Errorf("the reply has the range %q, and not the bytes from %d on", got, offset)
}
