// Package bucket is a mock of S3 that keeps its objects in memory, and is as slow as a real store.
// It has one bucket, with no versioning, and checks no keys.
package bucket

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"encoding/xml"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	bucketName = "archive"
	// A page of a listing has up to pageSize names, and takes pageDelays times as long as another request.
	pageSize, pageDelays = 1000, 5
	// bytesPerSecond is the speed of one connection.
	bytesPerSecond = 90e6
)

// Env has made-up keys for a process that uses the mock, so that it looks for no real ones.
func Env() []string {
	return []string{"AWS_ACCESS_KEY_ID=mock", "AWS_SECRET_ACCESS_KEY=mock", "AWS_SESSION_TOKEN=", "AWS_EC2_METADATA_DISABLED=true"}
}

// Bucket is safe for concurrent use.
type Bucket struct {
	delay time.Duration

	mu      sync.Mutex
	keys    []string // sorted
	objects map[string][]byte
	uploads map[string]*upload
	gets    Gets
	// sums has the CRC-32C of each object whose upload asked for it.
	sums map[string]string
}

// Gets counts reads of objects.
type Gets struct{ Count, Bytes int64 }

// Gets returns those that have been answered so far.
func (b *Bucket) Gets() Gets {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.gets
}

type upload struct {
	key   string
	parts map[int][]byte
	// summed says that it has asked for the object's checksum.
	summed bool
}

// New returns an empty bucket, in which each request takes the delay besides the time for its bytes.
func New(delay time.Duration) *Bucket {
	return &Bucket{delay: delay, objects: map[string][]byte{}, uploads: map[string]*upload{}, sums: map[string]string{}}
}

// Listen serves the bucket on loopback until the server is closed, and returns its address as an archive.
func (b *Bucket) Listen() (address string, server io.Closer, _ error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", nil, err
	}
	s := &http.Server{Handler: b, ReadHeaderTimeout: time.Minute}
	go func() { _ = s.Serve(listener) }() // it ends when the server is closed
	return fmt.Sprintf("s3://%s?endpoint=http://%s&region=us-east-1", bucketName, listener.Addr()), s, nil
}

// Put stores an object at once, and keeps data. It is quickest in the order of the keys.
func (b *Bucket) Put(key string, data []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.put(key, data)
}

func (b *Bucket) put(key string, data []byte) {
	if i, found := slices.BinarySearch(b.keys, key); !found {
		b.keys = slices.Insert(b.keys, i, key)
	}
	b.objects[key] = data
	delete(b.sums, key)
}

// Objects returns all of them, by key. The caller must not change their bytes.
func (b *Bucket) Objects() map[string][]byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	return maps.Clone(b.objects)
}

// refusal is one of S3's errors.
type refusal struct {
	status int
	code   string
}

func (r refusal) Error() string { return r.code }

var (
	errNoKey       = refusal{http.StatusNotFound, "NoSuchKey"}
	errNoUpload    = refusal{http.StatusNotFound, "NoSuchUpload"}
	errExists      = refusal{http.StatusPreconditionFailed, "PreconditionFailed"}
	errBadRange    = refusal{http.StatusBadRequest, "InvalidArgument"}
	errUnsupported = refusal{http.StatusNotImplemented, "NotImplemented"}
)

func (b *Bucket) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	received := bytes.NewBuffer(make([]byte, 0, max(r.ContentLength, 0)+bytes.MinRead))
	_, err := received.ReadFrom(r.Body)
	if err != nil {
		return // the caller has gone
	}
	body := received.Bytes()
	key, query, delay := keyOf(r.URL.Path), r.URL.Query(), b.delay
	if query.Has("list-type") || query.Has("versions") {
		delay *= pageDelays
	}
	from, end := copiedRange(r)
	time.Sleep(delay + transferTime(len(body)+end-from))
	w.Header().Set("ETag", `"mock"`)
	if key != "" && (r.Method == http.MethodGet || r.Method == http.MethodHead) {
		err = b.get(w, r, key)
	} else {
		var reply string
		if reply, err = b.answer(r, key, query, body); err == nil && r.Method == http.MethodDelete {
			w.WriteHeader(http.StatusNoContent)
		}
		if err == nil {
			_, _ = io.WriteString(w, reply) // the caller may have gone
		}
	}
	if refused, ok := errors.AsType[refusal](err); ok {
		w.WriteHeader(refused.status)
		_, _ = io.WriteString(w, element("Error", element("Code", refused.code)))
	}
}

func keyOf(path string) string {
	return strings.TrimPrefix(strings.TrimPrefix(strings.TrimPrefix(path, "/"), bucketName), "/")
}

// copiedRange returns zeros unless a request is to copy a part of an object. That is taken to be as slow as sending it.
func copiedRange(r *http.Request) (from, end int) {
	if _, err := fmt.Sscanf(r.Header.Get("X-Amz-Copy-Source-Range"), "bytes=%d-%d", &from, &end); err != nil || from < 0 || end < from {
		return 0, 0
	}
	return from, end + 1
}

func transferTime(bytes int) time.Duration {
	return time.Duration(float64(bytes) / bytesPerSecond * float64(time.Second))
}

func (b *Bucket) get(w http.ResponseWriter, r *http.Request, key string) error {
	b.mu.Lock()
	data, ok := b.objects[key]
	if sum := b.sums[key]; sum != "" && r.Header.Get("X-Amz-Checksum-Mode") != "" {
		w.Header().Set("X-Amz-Checksum-Crc32c", sum)
	}
	b.mu.Unlock()
	if !ok {
		return errNoKey
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	reply := &paced{ResponseWriter: w, began: time.Now()}
	http.ServeContent(reply, r, "", time.Time{}, bytes.NewReader(data))
	b.mu.Lock()
	defer b.mu.Unlock()
	b.gets = Gets{b.gets.Count + 1, b.gets.Bytes + int64(reply.sent)}
	return nil
}

// paced sends at the speed of one connection.
type paced struct {
	http.ResponseWriter
	began time.Time
	sent  int
}

func (p *paced) Write(b []byte) (int, error) {
	p.sent += len(b)
	time.Sleep(time.Until(p.began.Add(transferTime(p.sent))))
	return p.ResponseWriter.Write(b)
}

// answer takes every request but the reading of an object.
func (b *Bucket) answer(r *http.Request, key string, query url.Values, body []byte) (reply string, _ error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	_, exists := b.objects[key]
	switch {
	case exists && r.Header.Get("If-None-Match") == "*":
		return "", errExists
	case query.Has("list-type") || query.Has("versions"):
		return b.list(query), nil
	case query.Has("versioning"):
		return element("VersioningConfiguration", ""), nil
	case query.Has("uploads") && key == "":
		for id, u := range b.uploads {
			if strings.HasPrefix(u.key, query.Get("prefix")) {
				reply += element("Upload", text("Key", u.key)+text("UploadId", id))
			}
		}
		return element("ListMultipartUploadsResult", reply), nil
	case query.Has("uploads"):
		id := rand.Text()
		b.uploads[id] = &upload{key, map[int][]byte{}, r.Header.Get("X-Amz-Checksum-Algorithm") == "CRC32C" && r.Header.Get("X-Amz-Checksum-Type") == "FULL_OBJECT"}
		return element("InitiateMultipartUploadResult", text("UploadId", id)), nil
	case query.Has("uploadId"):
		return b.continueUpload(r, query, body)
	case key == "" || r.Header.Get("X-Amz-Copy-Source") != "":
	case r.Method == http.MethodPut:
		b.put(key, body)
		return "", nil
	case r.Method == http.MethodDelete:
		if i, found := slices.BinarySearch(b.keys, key); found {
			b.keys = slices.Delete(b.keys, i, i+1)
		}
		delete(b.objects, key)
		delete(b.sums, key)
		return "", nil
	}
	return "", errUnsupported
}

func (b *Bucket) continueUpload(r *http.Request, query url.Values, body []byte) (reply string, _ error) {
	id := query.Get("uploadId")
	number, _ := strconv.Atoi(query.Get("partNumber"))               // only a part has one
	source, _ := url.PathUnescape(r.Header.Get("X-Amz-Copy-Source")) // only a copy has one
	switch u := b.uploads[id]; {
	case u == nil:
		return "", errNoUpload
	case source != "":
		data, ok := b.objects[keyOf(source)]
		if !ok {
			return "", errNoKey
		} else if from, end := copiedRange(r); end > len(data) {
			return "", errBadRange
		} else if end > 0 {
			data = data[from:end]
		}
		u.parts[number] = data
		return element("CopyPartResult", text("ETag", "mock")), nil
	case r.Method == http.MethodPut:
		u.parts[number] = body
		return "", nil
	case r.Method == http.MethodPost:
		var parts [][]byte
		for _, n := range slices.Sorted(maps.Keys(u.parts)) {
			parts = append(parts, u.parts[n])
		}
		// Joining a large object takes up to a second, for which a real store would hold up no other request.
		b.mu.Unlock()
		data := bytes.Join(parts, nil)
		sum := crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli))
		b.mu.Lock()
		if _, exists := b.objects[u.key]; exists && r.Header.Get("If-None-Match") == "*" {
			return "", errExists
		} else if b.uploads[id] != u {
			return "", errNoUpload
		}
		if b.put(u.key, data); u.summed {
			b.sums[u.key] = base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, sum))
		}
		reply = element("CompleteMultipartUploadResult", "")
	}
	delete(b.uploads, id)
	return reply, nil
}

// list returns a page of objects, or of their only versions. Its marker is the last key that it covers.
func (b *Bucket) list(query url.Values) string {
	root, item, rest, marker := "ListBucketResult", "Contents", "", "NextContinuationToken"
	if query.Has("versions") {
		root, item, rest, marker = "ListVersionsResult", "Version", text("VersionId", "null")+text("IsLatest", "true"), "NextKeyMarker"
	}
	prefix, delimiter := query.Get("prefix"), query.Get("delimiter")
	after := max(query.Get("continuation-token"), query.Get("start-after"), query.Get("key-marker"))
	i, _ := slices.BinarySearch(b.keys, max(after+"\x00", prefix))
	under := func(prefix string) bool { return i < len(b.keys) && strings.HasPrefix(b.keys[i], prefix) }
	var page strings.Builder
	for n := 0; n < pageSize && under(prefix); n++ {
		if folder, _, in := strings.Cut(b.keys[i][len(prefix):], delimiter); in && delimiter != "" {
			folder = prefix + folder + delimiter
			page.WriteString(element("CommonPrefixes", text("Prefix", folder)))
			i, _ = slices.BinarySearch(b.keys, folder+"\xff") // which no text has
		} else {
			page.WriteString(element(item, text("Key", b.keys[i])+rest))
			i++
		}
	}
	if under(prefix) {
		page.WriteString(text("IsTruncated", "true") + text(marker, b.keys[i-1]))
	}
	return element(root, page.String())
}

func element(name, content string) string { return "<" + name + ">" + content + "</" + name + ">" }

func text(name, value string) string {
	var escaped strings.Builder
	_ = xml.EscapeText(&escaped, []byte(value)) // a Builder cannot fail
	return element(name, escaped.String())
}
