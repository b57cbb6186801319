# A trim of the outbox stopped its block for good

## Found by

An independent test that followed the manual.

## How it showed

A retention rule deleted notices of the tracking example before they were handed over. Every later grant failed, and neither the
error nor the manual gave a way on.

## Cause

The relay reads from its producer's next number, which was trimmed, and a producer cannot leave out numbers.

## Fix

The error gives a command that publishes a placeholder under each missing number, and the manual says so too. The relay could do
that by itself, but it would then give up confirmed notices with nobody's consent. The example also shortens the note that it
copies into a notice, since a long one made an item that was refused.

## Test

`TestATrimmedOutboxSaysHowToGoOn`, which runs that command, and `TestALongNoteStopsNothing` in `examples/tracking`.
