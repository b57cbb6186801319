# Files that Windows had saved were refused with a wrong cause

## Found by

An independent test under the conditions of the field.

## How it showed

The export said that a CA file with a byte order mark held no certificate. A node blamed a letter that its config file, in UTF-16, did not show.

## Cause

The export did not read its files as the other programs do, and `disk.ReadText` knew only UTF-8's mark.

## Fix

The export uses that function for the CA and the password, and the function says that a file is in UTF-16. The clients for Python, TypeScript and Java now say so too.

## Cost

None.

## Test

`TestKafkasCAFileMayBeginWithAByteOrderMark` in `cmd/driftproof-export`, `TestBadConfig` in `internal/cli`, and `settingsAreTakenAsPeopleSaveThem` in `clients/conformance`.
