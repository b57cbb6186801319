# A sick consumer with its own positions kept its shares

## Found by

An independent test of the clients and connectors.

## How it showed

Every page failed at one of two PostgreSQL consumers. It was dealt the same shares again and again, and nothing reported them as failing.

## Cause

After a failure, a grant's first page is empty, and only pins the next event. The client saved its position, which counts as progress. A consumer with its own positions goes back before that page at each grant, so each grant saved.

## Fix

In all four clients, such a consumer saves nothing until its handler has finished a page. Comparing positions in the service would have needed a new rule of apply.

## Cost

If such a consumer fails at its first page, the saved position does not pin the event.

## Test

`AFailingConsumerWithItsOwnPositionSavesNothing` in clients/conformance, for all four clients.
