# What a packet on a cold connection costs a door

## Problem

Clients without datagrams send a TLS record for nearly every event. In a profile of a gateway with 5,000 such connections, 43% of the time was outside the kernel. Some twenty small
functions had 0.5 to 1.6% each, among them wrappers that only call the next. Each was the first to touch an object that was in no cache, and each object held the pointer to the next.

## Options

| Option | |
| --- | --- |
| Our own record layer after the handshake, in one flat object | It would save the most, but we would own key updates, alerts and limits that `crypto/tls` keeps now. Not built |
| TLS in the kernel | It also needs the keys out of `crypto/tls`. Not tried |
| **Note the objects' addresses once, and load them together before each read and write** | Built. The misses overlap, and no rule of TLS is touched |

The addresses inside `crypto/tls` are found by reflection. If a release of Go renames a field, only speed is lost, and a test says so.

## Figures

`harborline` with 14,000 workers, 175,000 events/s, two gateways and UDP blocked, on 32 cores, for 4 timed seconds. The first pair had steal of 2 to 3%, and the others under 0.4%.

| Gateways' µs for an event | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Without the loads | 39.0 | 38.0 | 39.4 |
| With them | 36.1 | 36.4 | 37.1 |

**That is 4 to 7%, where the profile had suggested 15 to 20.** The wrappers left the profile, but the loads themselves now take 8% of it, since they wait for whole objects. The kernel has 58%.
A version with prefetch instructions, issued one connection ahead so that they overlapped a system call, took 5% in one profile. It needs assembly, and was not timed.

## Python and TypeScript

`bench/languages` runs workers with a dozen events a second. With 40 to 400 of them on a shared machine, **the gateways took 215 to 423 µs for an event.** At so low a rate that includes their idle work, and most events
have a bundle to themselves, so it is no match for the figures above. The profile was flat: the scheduler had 18%, writing 17%, and the two loops of Go's HTTP/2 server 11% each. An event passes at least five goroutines.
No one part stood out, and none was changed. The door's own protocol in those clients would avoid all of it.

One Python worker that sent to 1,000 shards as fast as it could put one event in each batch, and checked its session's clock for each. Now a burst checks that once in 2 ms, and while the program
keeps the loop busy and over 64 shards wait, events gather for up to 20 ms. At a load average near 90, three runs gave 174,000, 252,000 and 546,000 events/s, in turn with
78,000, 66,000 and 151,000 before. The gathering is most of that. At first its timer was hardly ever started again, and then the gain was mostly under 30%.
