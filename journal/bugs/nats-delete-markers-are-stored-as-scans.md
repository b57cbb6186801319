# The NATS worker stored JetStream's delete markers as scans

## Found by

An independent test of the connectors.

## How it showed

With `subject_delete_marker_ttl`, every parcel gained an empty scan that nobody had published.

## Cause

The worker took every message for a scan.

## Fix

An empty message with the header `Nats-Marker-Reason` moves only the cursor.

## Test

`TestAMarkerOfNATSIsNoScan` in `examples/nats`.
