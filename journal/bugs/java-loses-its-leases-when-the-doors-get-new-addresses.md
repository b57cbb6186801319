# A Java client lost its leases when the doors got new addresses

## Found by

An independent test of the clients in other languages.

## How it showed

All servers restarted at a new address, and their name followed at once. The Java client dialled the old address until its lease had run out.

## Cause

The JVM keeps the answer for a name for 30 s. That setting is global, so it belongs to the program.

## Fix

The JVM's cache tells upper case from lower, and name servers do not. The client changes the case of a name's first five letters every second, so a spelling comes round only after it has
left the cache. If that lookup fails, it tries the given spelling. A resolver library would have been a new dependency, and would ignore the machine's own rules for names.

## Cost

A client that is dialling looks each name up once a second. A name with fewer than five letters is refreshed less often.

## Test

`FreshResolverTest` in clients/java. On real processes, the client now stores again 0.4 s after the cluster is healthy.
