# A page that takes long to fetch from a bucket never comes

**This is open.**

## Found by

Two independent tests of the archive, on real processes.

## How it showed

Each request to the bucket took 1.5 s. `read` gave none of 3,000 archived events in 100 s, in release 0.5.0 too. At 0.6 s it gave them all in about 82 s.
At 3.5 s, a read of 100 events took 27 s with the client of 0.5.0 and 40 s with the present one, against servers of either release. That difference was not traced.

## Cause

A page takes many requests to the bucket, one after another, and the door says nothing meanwhile. The Go client takes such a door for stuck, and asks another, which begins the page anew.

## What was weighed

No fix was tried. A server could end a page after some seconds with what it has, or a door could say that a read is making progress. The first changes every read from the archive, and the second how clients leave a stuck door.

## Cost

None, since nothing was changed.

## Test

The trial `leads/page-that-takes-long-to-fetch-never-comes`.
