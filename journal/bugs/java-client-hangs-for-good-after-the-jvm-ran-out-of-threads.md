# A Java client hung for good after the JVM had run out of threads

## Found by

An independent trial of the cases that earlier notes had left unproved.

## How it showed

A JVM with 17 clients was at its limit of threads for five seconds. One client failed, and its callback waited for a future of another, which failed too and was never told.

## Cause

With no thread to spare, the watchdog failed the futures itself, and so ran the program's code. Clients share their watchdogs from the 17th on.

## Fix

The watchdog then ends only the waits that run no code of the program's. It tries each second to start a thread for the other futures.

## Cost

Code that is attached to a failed client's futures runs only once a thread can start.

## Test

`theProgramsCodeWaitsForAThreadAndNothingElseDoes` in Java's `BreakerTest`.
