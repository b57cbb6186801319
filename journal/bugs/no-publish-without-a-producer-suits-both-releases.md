# No publish without a producer suited both releases

## Found by

An independent test of the rolling upgrade.

## How it showed

While a cluster had doors of two releases, the new ones refused a JSON publish with no producer unless it set `at_least_once`, and
the old ones refused it if it did.

## Cause

The new doors demanded the field at any version of the cluster, and the old ones refuse JSON fields that they do not know.

## Fix

A door demands the field from version 6 on, so a JSON caller adds it after the last node has the new program, and before `upgrade
finish`. Until then, such a call is stored twice if it is sent twice, as in release 0.5.0, and it costs one more look-up.

## Test

`TestAPublishNeedsAProducerOnceTheUpgradeIsFinished` in internal/door/web.
