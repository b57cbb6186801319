# Healthy workers lose leases on a full machine under mixed faults

## Found by

[A comparison of the scenarios](../measurements/cost-of-version-6.md#with-the-machine-full) with release 0.5.0.

## How it showed

In one of three runs of `thousand-nodes` on d6609fce, healthy workers lost 126 leases, which is about what two or three of the 40,000 hold. Appends waited 15 s at the 99th percentile in that run, and no answer was wrong.
Release 0.5.0 lost none in three runs, of which one was slower still.

## Cause

It is unknown, since that run's logs were not kept. Six runs cannot tell whether one of the fixes of version 6 made it likelier.

## Fix

None has been tried. It is open.

## Test

The trial `full-machine-loses-healthy-leases-under-mixed-faults` runs that scenario. It is a race, and the trial itself has not been seen to lose a lease.
