# Many mistakes on the command line gave the exit code 1

## Found by

An independent test of the doors.

## How it showed

A timeout of 0, an address with no port, a port out of range, two servers, a drift of 0.6, a repeated address and half
of the TLS flags all exited 1, as a cluster that is down does.

## Cause

Those checks run after parsing, and returned plain errors.

## Fix

They return errors that exit 2. The existing test had recorded the wrong code as the right one.

## Cost

A script that looked for 1 in those cases sees 2.

## Test

`TestErrorsNameTheCause`.
