# The last runs of release 0.7.0

These are of commit bed45815, with TLS and a new seed each time.

## The question

Does `thousand-nodes` lose no healthy lease in ten runs, and do the other storms still end, after the last changes to how doors admit workers?
Each needs 32 cores that run nothing else, so we borrow one such VM.
