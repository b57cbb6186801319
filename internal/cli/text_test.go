package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/driftproof/driftproof"
	"github.com/driftproof/driftproof/internal/net/wire"
)

func TestSplitLines(t *testing.T) {
	longest := strings.Repeat("x", driftproof.MaxEventBytes)
	for _, c := range []struct {
		input   string
		want    []string
		wantErr string
	}{
		{"", nil, ""},
		{"\n", []string{""}, ""},
		{"\uFEFFa\r\n\n \x00\xff\nlast", []string{"\uFEFFa\r", "", " \x00\xff", "last"}, ""},
		{"a\n" + longest + "\n" + longest, []string{"a", longest, longest}, ""},
		{"a\n" + longest + "x\nb\n", []string{"a"}, "line 2 is too long"},
		{longest + "x", nil, "line 1 is too long"},
		{strings.Repeat("\n", 200_000), make([]string, 200_000), ""},
	} {
		for _, wrap := range []func(io.Reader) io.Reader{iotest.HalfReader, iotest.OneByteReader, iotest.DataErrReader, func(r io.Reader) io.Reader { return r }} {
			var got []string
			err := splitLines(lineInput{wrap(strings.NewReader(c.input)), false}, func(lines [][]byte) {
				if err := wire.CheckAppend(nil, lines); err != nil {
					t.Error(err)
				}
				for _, line := range lines {
					got = append(got, string(line))
				}
			})
			if !slices.Equal(got, c.want) || (err == nil) != (c.wantErr == "") || !strings.Contains(fmt.Sprint(err), c.wantErr) {
				t.Errorf("%.20q gives %d lines and %v, want %d and %q", c.input, len(got), err, len(c.want), c.wantErr)
			}
		}
	}
}

func TestPrintable(t *testing.T) {
	const hostile = "é\t\x1b[2J\r\x7f\u009b\u202e\u2028\uFFFD\n"
	if got, want := string(printable([]byte(hostile+"\xff"))), "é\t"+`\u001b[2J\u000d\u007f\u009b\u202e\u2028`+"\uFFFD\n"+`\xff`; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	encoded, _ := json.Marshal(hostile)
	var back string
	if err := json.Unmarshal(printable(encoded), &back); err != nil || back != hostile {
		t.Errorf("JSON came back as %q, %v", back, err)
	}
}

func TestValues(t *testing.T) {
	type value interface {
		UnmarshalText([]byte) error
		String() string
	}
	for _, c := range []struct {
		value value
		good  map[string]string
		bad   []string
	}{
		{new(age), map[string]string{"7d": "7d", "48h": "2d", "90m": "1h30m0s"}, []string{"", "7", "-1h", "1.5d", "999999d"}},
		{new(byteSize), map[string]string{"512": "512B", "10GiB": "10GiB", "2 kb": "1.953KiB"}, []string{"", "-1", "1.5GB", "1G", "99999999TiB"}},
		{new(memberSpec), map[string]string{"1=a:1,[::1]:2": "1=a:1,[::1]:2"}, []string{"", "0=a:1,a:2", "1=a:1", "1=a,b", "x=a:1,a:2", "1=:1,a:2", "1=a b:1,a:2", "1=a:1,a:70000"}},
	} {
		for text, want := range c.good {
			if err := c.value.UnmarshalText([]byte(text)); err != nil || c.value.String() != want {
				t.Errorf("%q gives %v, %v; want %s", text, c.value, err, want)
			}
		}
		for _, text := range c.bad {
			if c.value.UnmarshalText([]byte(text)) == nil {
				t.Errorf("%q was taken for a %T", text, c.value)
			}
		}
	}
}
