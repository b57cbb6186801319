# A copy of a Python event lost its subject and its mark

## Found by

An independent reading of the Python client.

## How it showed

`event._replace(data=...)` gave an event with an empty subject and an empty mark.

## Cause

An event is a named tuple with the five fields of 0.5.0, so that programs can still unpack it. The subject and the mark are attributes beside those.

## Fix

`_replace` copies them. `_asdict` and `==` still cover only the five fields.

## Cost

None.

## Test

`Events` in `clients/python/tests/test_pages.py`.
