# An error with status 200 ended a bucket's listing

## Found by

An independent test of the system against a faulty S3 server.

## How it showed

One page of a listing came with status 200 and an `<Error>` as its body. `restore` called an older backup the newest, exited 0, and made a cluster with 400 of 600 events.

## Cause

The S3 library decodes any XML document as a page, so an error or a proxy's HTML was a last page with no keys. Listings of versions and of unfinished uploads were read in the same way.

## Fix

The client's HTTP transport refuses a listing whose root element is not a listing's, and the call is tried again. That covers all three kinds in one place.
Paging by hand and comparing the bucket's name was the other choice, but the library's call for one page takes no context, and its call for versions is private.

## Cost

None.

## Test

`TestAnErrorWithStatus200DoesNotEndAListing` in `internal/storage/archive`.
