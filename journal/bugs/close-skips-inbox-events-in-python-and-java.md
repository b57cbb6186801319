# A clean stop skipped inbox events

## Found by

An independent test of the clients and connectors.

## How it showed

A function that returns no items when its work fails was waiting for a named lease, or for the signal to stop. The worker was closed, and the cursor moved past its event and later ones.

## Cause

A reader drops what its function returns once the block is draining. But the function could learn of the stop before the block did.

## Fix

A lease is draining before anything else shows the stop. Python looks at the stop events themselves, Java and TypeScript drain first, and Go waits for the drain once its client is closing.

## Cost

None.

## Test

`AnEventWhoseFunctionMetTheCloseIsHandledAgain` in clients/conformance.
