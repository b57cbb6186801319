package main

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"github.com/driftproof/driftproof"
)

// row is an event in a Parquet file.
type row struct {
	Shard   string `parquet:"shard,dict"`
	Seq     int64  `parquet:"seq,delta"`
	Token   int64  `parquet:"token,delta"`
	Time    int64  `parquet:"time,timestamp(millisecond),delta"`
	Subject string `parquet:"subject,optional"`
	Data    []byte `parquet:"data"`
}

const (
	// positionKey names, in a file's footer, the group's position after the file's last event.
	positionKey = "driftproof.position"
	// groupBytes of events are held in memory for each share, and then become a row group.
	groupBytes = 32 << 20
)

// A draft is a Parquet file that is still being written. It has no name, so a kill leaves nothing behind.
type draft struct {
	file     *os.File
	writer   *parquet.GenericWriter[row]
	rows     []row
	inGroup  int
	events   int64
	position []byte
}

func newDraft() (*draft, error) {
	file, err := os.CreateTemp("", "driftproof-export")
	if err != nil {
		return nil, err
	} else if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &draft{file: file, writer: parquet.NewGenericWriter[row](file, parquet.Compression(&parquet.Zstd), parquet.SkipPageBounds("data"), parquet.SkipPageStatistics("data"))}, nil
}

func (d *draft) add(page driftproof.FeedPage) error {
	d.rows = d.rows[:0]
	for _, e := range page.Events {
		d.rows = append(d.rows, row{e.Shard, int64(e.Seq), int64(e.Token), e.Time.UnixMilli(), e.Subject, e.Data})
		d.inGroup += len(e.Shard) + len(e.Subject) + len(e.Data) + 1
	}
	d.events, d.position = d.events+int64(len(d.rows)), page.Position
	_, err := d.writer.Write(d.rows)
	if clear(d.rows); err != nil || d.inGroup < groupBytes {
		return err
	}
	d.inGroup = 0
	return d.writer.Flush()
}

func (d *draft) size() int64 { return d.writer.Size() }

// finish returns the whole file.
func (d *draft) finish() (*io.SectionReader, error) {
	d.writer.SetKeyValueMetadata(positionKey, base64.StdEncoding.EncodeToString(d.position))
	if err := d.writer.Close(); err != nil {
		return nil, err
	}
	size, err := d.file.Seek(0, io.SeekCurrent)
	if err == nil {
		size, err = dropPageIndexes(d.file, size)
	}
	return io.NewSectionReader(d.file, 0, size), err
}

// dropPageIndexes rewrites a file's footer, and returns its new size. The library writes an index even for a column whose bounds it skips. That
// says that every payload is empty, and Spark believes it. See journal/export.md for why all indexes go.
func dropPageIndexes(file *os.File, size int64) (int64, error) {
	var tail [8]byte // the footer's length, and the magic number
	if _, err := file.ReadAt(tail[:], size-int64(len(tail))); err != nil {
		return 0, err
	}
	footer := make([]byte, binary.LittleEndian.Uint32(tail[:]))
	start := size - int64(len(tail)+len(footer))
	var meta format.FileMetaData
	if _, err := file.ReadAt(footer, start); err != nil {
		return 0, err
	} else if err := thrift.Unmarshal(new(thrift.CompactProtocol), footer, &meta); err != nil {
		return 0, err
	}
	for _, group := range meta.RowGroups {
		for i := range group.Columns {
			c := &group.Columns[i]
			c.ColumnIndexOffset, c.ColumnIndexLength, c.OffsetIndexOffset, c.OffsetIndexLength = 0, 0, 0, 0
		}
	}
	footer, err := thrift.Marshal(new(thrift.CompactProtocol), &meta)
	if err != nil {
		return 0, err
	}
	binary.LittleEndian.PutUint32(tail[:], uint32(len(footer)))
	n, err := file.WriteAt(append(footer, tail[:]...), start)
	return start + int64(n), err
}

func (d *draft) close() { _ = d.file.Close() } // it was never the only copy

// positionAfter reads only a file's footer.
func positionAfter(data *io.SectionReader) ([]byte, error) {
	file, err := parquet.OpenFile(data, data.Size(), parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true))
	if err != nil {
		return nil, err
	}
	text, _ := file.Lookup(positionKey)
	if text == "" {
		return nil, fmt.Errorf("it has no %s, so another program has written it", positionKey)
	}
	return base64.StdEncoding.DecodeString(text)
}
