# Google Cloud Storage would refuse every signature

## Found by

A comparison of the code with other projects' reports: aws-sdk-go-v2's issue 1816, and Litestream's issue 1386.

## How it showed

A mock that adds to `Accept-Encoding` before it checks a signature, as Google's front end is said to, refused `backup` and `archive attach`. Google's own service was not tried.

## Cause

Amazon's library, in use since 0.5.0, signs that header.

## Fix

The header is set after the signing. It is still sent, since without it a proxy may compress an object.

## Cost

None.

## Test

`TestNoSignatureCoversAHeaderThatAFrontEndChanges` in `internal/storage/archive`.
