# A node that restarted every few minutes never checked its runs

## Found by

An independent test of suspected faults.

## How it showed

A wrong bit stayed unnoticed for 48 minutes, with a restart after every eight.

## Cause

The background check rested for ten minutes before its first pass.

## Fix

The first rest is 30 s.

## Test

`TestTheFirstCheckOfTheRunsComesSoon` in `internal/storage`, which failed before.
