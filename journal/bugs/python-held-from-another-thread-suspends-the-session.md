# In Python, asking `held` from another thread could suspend the session

## Found by

An independent test of the clients.

## How it showed

A thread read `held` while the event loop ran. A healthy lease was then not held until its next renewal.

## Cause

Each reading of the clock is compared with the last, to notice a backward step. A thread that was overtaken between its reading
and the comparison saw such a step. It also woke the renewing task from the wrong thread.

## Fix

Readings take turns under a lock, and the wake-up goes through the event loop. A reading that changes nothing was the other option,
but a backward step that only the thread had seen would then be forgotten.

## Cost

Each `send` takes a lock.

## Test

`test_another_thread_may_ask_whether_a_lease_is_held`.
