# Copies that started together passed the check for conditional writes

## Found by

An independent test of the export.

## How it showed

Three of four copies went on to export to a store that ignores `If-None-Match`.

## Cause

All used one name, and a copy passed unless it read its own second text.

## Fix

Each copy has a name of its own, goes by the store's answers, and deletes the file afterward.

## Cost

A start takes 0.1 s more, or up to 1.1 s on a store that locks a name during a write.

## Test

`TestCopiesThatStartTogetherRefuseAStoreThatLetsALateWriteThrough` in `cmd/driftproof-export`.
