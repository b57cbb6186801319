// Package tomltext explains a mistake in a TOML file.
package tomltext

import (
	"bytes"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
)

// Cause is the parser's message about text. Of a character beyond ASCII the parser names only the first byte,
// so that a curly quote or a no-break space, as pasted from a document, would seem to be a letter.
func Cause(text []byte, err *toml.DecodeError) string {
	line, column := err.Position()
	for range line - 1 {
		_, text, _ = bytes.Cut(text, []byte("\n"))
	}
	text = text[min(max(column-1, 0), len(text)):]
	if r, size := utf8.DecodeRune(text); size > 1 {
		return strings.Replace(err.Error(), fmt.Sprintf("%#U", text[0]), fmt.Sprintf("%#U (not a plain space, quote or letter)", r), 1)
	}
	return err.Error()
}
