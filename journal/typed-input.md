# Files as people save them

We rewrote each kind of input with other line ends, byte order marks, stray spaces and pasted characters, in 10 to 57 ways each. That covered config, scenario, position and S3 credential files,
key and CA files in Go, Python and TypeScript, and the input of `append` and `publish`. None was misread in silence.

- **Fixed:** for a no-break space or a curly quote, the TOML parser named only the first byte, as the letter `Â` or `â`. `tomltext` names the character.
- **Kept:** `append` and `publish` store a carriage return, a byte order mark and an empty line. Events are bytes, `read` gives back the very file, and a producer's numbers are line numbers.
- **Kept:** an empty position file starts a feed at its beginning, as one from `mktemp` must.
- **Left:** Python and TypeScript report a CA file whose lines end in a bare carriage return as a failed handshake. No editor in use saves that.
