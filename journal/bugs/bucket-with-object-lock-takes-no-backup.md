# A bucket with Object Lock took no backup

## Found by

An independent test of object storage.

## How it showed

A bucket with a default retention period refused every upload.

## Cause

Such a bucket demands a checksum, and no upload had one.

## Fix

Each object and each part carries `Content-MD5`, which also lets the store refuse a damaged upload.

## Cost

The data of an upload is read once more and hashed. This has not been measured.

## Test

`TestEveryUploadCarriesItsChecksum` in `internal/storage/archive`. Amazon's own S3 was not tried.
