# While the first of two name servers was off, restarted servers did not get back together

## Found by

A trial with host names, two name servers on loopback, and a rolling restart.

## How it showed

Every lookup succeeded, after 5 s. Shards stored nothing for 32 to 40 s, and every door called the cluster down for good. No
log mentioned a lookup.

## Cause

Each dial looked its name up again, within a limit of 0.5 to 5 s. Go cancels a lookup with its last caller, so the next try
began again at the silent name server.

## Fix

`socket/names.go` serves all dials of nodes and of the Go client, datagrams included. Every dial still begins a lookup, or
joins one, and that runs to its end. After 50 ms the dial takes the name's last addresses. A node logs a lookup that took over
a second. Clients look up the servers' names as soon as they learn them, since otherwise their first move would wait 5 s. The
Python and TypeScript clients do the same.

| Option | Why, or why not |
| --- | --- |
| Longer limits on dials | Every reconnection would take 5 s, and dead nodes would be noticed later |
| A cache with a lifetime | The resolver hides the record's, and a pod that restarts gets a new address at once |
| The last address at once, with a lookup behind it | The first dial after each such restart would go to a dead address, and time out |
| **The last address after 50 ms** | **Built.** With sound name servers nothing changes |

In the trial the longest wait is now 0.3 s, and all doors say healthy.

## Cost

While lookups are slow, a node that changes its address is found one lookup later. A process's first dial of a name still waits.

## Test

`TestASlowNameServerHoldsUpOnlyTheFirstDial`, `TestAPreparedNameIsDialledAtEachOfItsAddresses`, `names.test.ts`, and Python's
`test_a_door_is_dialled_at_its_last_address_while_its_name_server_is_silent`.
