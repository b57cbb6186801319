# An erasure ended though a suspended bucket of MinIO kept old versions

## Found by

An independent test of [the probe for versioning](erasure-misses-old-versions-it-may-not-list.md), on real stores.

## How it showed

A bucket of MinIO had had versioning, which was then suspended, and a proxy refused to list versions. `erase` and
`backups prune` succeeded, and old versions still had the bytes. b4c77bc does the same.

## Cause

With versioning suspended, MinIO leaves a delete marker, and does not say so in its reply to the deletion.

## Fix

The probe looks for its object once more after deleting it. That reply names the marker.

## Cost

One more small request for each probe.

## Test

`TestADeleteMarkerThatShowsOnlyLaterIsASignOfVersioning` in `internal/storage/archive`.
