# An erasure left an old version at the end of a page

## Found by

An independent test of stored history.

## How it showed

In a versioned SeaweedFS bucket with over 1,000 versions and delete markers, `erase` ended, and a request for an old version still returned the erased events.

## Cause

SeaweedFS keeps a key's versions in the folder `KEY.versions`. It fills a page in the order of those folders, sorts it by key, and goes on after the highest key.
The note of an upload, `NAME.run.RANDOM.uploading`, comes before `NAME.run` as a folder and after it as a key. So a page that ended in a note skipped its object.

## Fix

Every listing of versions goes through `eachVersion`, which now looks up by itself the object whose name a page's last key begins with. That also mends moves, locators, the pruning of backups, and the listing of objects that is taken from that of versions.
New notes have a `z` before their random part, which gives both orders the same result. Earlier releases read those names as before.

The notes of about 500 failed uploads fill a whole page of that lookup too. These were tried on SeaweedFS 4.18:

| Request | Result |
| --- | --- |
| A page of 30,000 | It gives 1,000. This was the first attempt, and the test on the real store failed with it |
| The delimiter `.` or `.uploading` | It is ignored |
| `HEAD`, to see a delete marker at least | The answer is that for a key which never existed |
| The prefix `NAME.run.versions` | It gives exactly that key. No other store has a key of that name, so this is used if the lookup has several pages |

## Cost

One more small request for each page of versions but the last.

## Test

`TestEachOldVersionIsListedOnceWhereverAPageEnds` in `internal/storage/archive`, and `TestS3ListsAnOldVersionBehindAPageOfItsNotes`, which runs on SeaweedFS.
