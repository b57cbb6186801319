# A Python consumer that caught up with the default pages lost its shares

## Found by

An independent test of the Java, Python and TypeScript clients.

## How it showed

A consumer had six shares and a backlog, and each event took 1 ms of CPU. The service grew each page to a third of the lease time, and the session ended with no fault.

## Cause

One handler ran in each turn of the event loop, however long the last had taken. A renewal needs several turns, and each cost a page.

## Fix

After a step of over 50 ms, or any full slice while a renewal is 50 ms late, the loop takes eight turns with no handler. Handlers then stay back while a renewal is on its way, for up to half as long as the step took.
Shorter pages would have helped only consumers.

## Cost

While a renewal is late, busy handlers get two thirds of the time, or half if their steps are short.

## Test

`test_long_steps_of_many_tasks_cost_no_lease` in clients/python/tests/test_client.py.
