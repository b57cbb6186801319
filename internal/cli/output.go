package cli

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/driftproof/driftproof/internal/sys/clock"
)

// flushAfter is how long output may lie in the buffer.
const flushAfter = 2 * time.Millisecond

// output is standard output. It buffers bursts, yet shows everything promptly. Pipes and files get
// the bytes unchanged, and terminals get only text. After a write fails, all later ones and Flush
// fail too, so only loops need to check. It is safe for concurrent use.
type output struct {
	terminal bool

	mu       sync.Mutex
	buf      *bufio.Writer
	flushing bool // a timer is set
}

func newOutput(f *os.File) *output {
	info, err := f.Stat()
	return &output{terminal: err == nil && info.Mode()&os.ModeCharDevice != 0, buf: bufio.NewWriterSize(f, 64<<10)}
}

// Write must not be given part of a character.
func (o *output) Write(p []byte) (int, error) {
	n := len(p)
	if o.terminal {
		p = printable(p)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.flushing {
		o.flushing = true
		clock.System{}.AfterFunc(flushAfter, func() { _ = o.Flush() })
	}
	if len(p) > o.buf.Available() { // or another writer of the same file could come between two parts of a line
		_ = o.buf.Flush() // the write reports a failure
	}
	if _, err := o.buf.Write(p); err != nil {
		return 0, err
	}
	return n, nil
}

func (o *output) Flush() error {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.flushing = false
	return o.buf.Flush()
}

func (o *output) printf(format string, args ...any) { fmt.Fprintf(o, format, args...) }

// json prints v on one line.
func (o *output) json(v any) error {
	e := json.NewEncoder(o)
	e.SetEscapeHTML(false)
	return e.Encode(v)
}

// table prints rows in aligned columns.
func (o *output) table(rows [][]any) {
	w := tabwriter.NewWriter(o, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		cells := make([]string, len(row))
		for i, cell := range row {
			cells[i] = fmt.Sprint(cell)
		}
		fmt.Fprintln(w, strings.TrimRight(strings.Join(cells, "\t"), "\t"))
	}
	_ = w.Flush()
}

// format is the flag of the commands that can print JSON.
type format struct {
	JSON bool `name:"json" help:"Print JSON, one object a line."`
}

// A row is an item of a list: a JSON object, or a line of a table.
type row interface{ cells() []any }

// list prints items as JSON lines, or as a table under the space-separated header.
func list[T any, R row](o *output, f format, header string, items []T, view func(T) R) error {
	rows := [][]any{nil}
	for name := range strings.FieldsSeq(header) {
		rows[0] = append(rows[0], name)
	}
	for _, item := range items {
		if !f.JSON {
			rows = append(rows, view(item).cells())
		} else if err := o.json(view(item)); err != nil {
			return err
		}
	}
	if !f.JSON {
		o.table(rows)
	}
	return nil
}

// notef tells the user something on standard error.
func notef(format string, args ...any) { noteTo(os.Stderr, format, args...) }

func noteTo(w io.Writer, format string, args ...any) {
	_, _ = w.Write(printable(fmt.Appendf(nil, "driftproof: "+format+"\n", args...)))
}

// printable escapes whatever a terminal would obey instead of showing. JSON stays valid and keeps
// its meaning, since characters are escaped as JSON does it.
func printable(text []byte) []byte {
	out := make([]byte, 0, len(text))
	for len(text) > 0 {
		r, size := utf8.DecodeRune(text)
		switch {
		case r >= ' ' && r <= '~':
			out = append(out, text[0])
		case r == utf8.RuneError && size == 1:
			out = fmt.Appendf(out, `\x%02x`, text[0])
		case r != '\n' && r != '\t' && unicode.In(r, unicode.Cc, unicode.Bidi_Control, unicode.Zl, unicode.Zp):
			out = fmt.Appendf(out, `\u%04x`, r)
		default:
			out = append(out, text[:size]...)
		}
		text = text[size:]
	}
	return out
}

// binaryOnly returns b if a JSON string cannot hold it, and otherwise nil.
func binaryOnly(b []byte) []byte {
	if utf8.Valid(b) {
		return nil
	}
	return b
}

// orDash shows a zero value as a dash.
func orDash[T comparable](v T) any {
	var zero T
	if v == zero {
		return "-"
	}
	return v
}

// counted gives a number with its noun, such as "1 shard" or "2 shards".
func counted(n uint64, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return fmt.Sprintf("%d %s", n, noun)
}
