// Package remains lets tests look for what is left of events in a node's files. It trusts no index,
// except to decompress a run, so it also sees bytes that the node has forgotten.
package remains

import (
	"bytes"
	"encoding/binary"
	"path"

	"github.com/driftproof/driftproof/internal/net/wire"
	"github.com/driftproof/driftproof/internal/storage/run"
)

// Unpack returns a file's bytes, followed by the events of any run or stored bundles in it, decompressed.
func Unpack(name string, file []byte) []byte {
	all := bytes.Clone(file)
	if info, ok := run.Identify(file); ok {
		return appendRun(all, info, bytes.NewReader(file))
	}
	if path.Base(path.Dir(name)) == "bundles" {
		return appendBundles(all, file)
	}
	return all
}

func appendRun(dst []byte, info run.Info, file *bytes.Reader) []byte {
	r, err := run.Open(info, file)
	if err != nil {
		return dst // an archived run's index
	}
	spans := r.Seek(file, 0, 0)
	defer spans.Close()
	for spans.Next() {
		if !spans.Span().Trimmed {
			events, _ := spans.Events()
			for _, e := range events {
				dst = append(dst, e.Data...)
			}
		}
	}
	return dst
}

// appendBundles tries every offset, since a reused segment has old records behind its new ones.
// A body follows its checksum, its size and four more bytes.
func appendBundles(dst, file []byte) []byte {
	for at := 16; at < len(file); at++ {
		sum, size := binary.LittleEndian.Uint64(file[at-16:]), int(binary.LittleEndian.Uint32(file[at-8:]))
		var b wire.Bundle
		if size == 0 || size > len(file)-at || b.Parse(file[at:at+size]) != nil || wire.BundleSum(file[at:at+size]) != sum {
			continue
		}
		if events, err := b.Events(nil); err == nil {
			dst = append(dst, events...)
		}
		at += size
	}
	return dst
}
