# Java stored a question mark for half of a surrogate pair

## Found by

An independent reading of the clients.

## How it showed

`Message.of(String)` and `Cursor.of(String)` changed such a text, as one that was cut in the middle of an emoji, and said nothing.

## Cause

Java's coder replaces what UTF-8 cannot store.

## Fix

Both refuse the text, as TypeScript does.

## Cost

One more pass over the text.

## Test

Java's `MessageTest`.
