# Spark found no rows when it filtered the Parquet files by their payload

## Found by

An independent test of the export.

## How it showed

Spark 4.1.2 counted 0 rows `WHERE data = 'loaded'`, of which there were 200. It reported no error.

## Cause

With `SkipPageBounds`, parquet-go 0.32.1 still writes a column index, whose bounds say that every payload is empty.

## Fix

The export rewrites each footer so that it names no page index. [Two smaller changes failed](../export.md#page-indexes).

## Cost

A reader can skip whole row groups by their statistics, but no longer single pages. Files that exist keep the false index, and the advisory says what to do.

## Test

`TestNoColumnIndexRulesOutAValueThatItsPageHas` in `cmd/driftproof-export`. The trial with Spark passes too.
