# Settling a grant whose id has a new owner

`Settle` names a grant by a shard's id and a token. Deleting or shrinking a pool frees ids, and so does a recovery that loses a stream. Seven bugs came from
answering by the shard that has the id now. The rule is that **a token's settlement does not depend on who has its id now.**

Every grant after a deletion or a recovery has a higher token than any before it, so the pair of id and token is never granted twice. That was the whole argument, and it missed three things.

| What it missed | What holds now |
| --- | --- |
| Some shards get events with no grant of their own. An inbox's partitions always have the token 1, and a block's streams were mapped to their block | `neverGranted` in `state/settle.go` answers that such a token stored nothing there. A token that is too new to be of an earlier shard is refused as invalid |
| The key was checked against the id's present name, and a denial failed the whole request | For a token that may be of an earlier shard, any key learns that it ended and stored nothing. Any other answer is withheld, and fails the request only once no other lease is left in it |
| A deletion forgets the set in which an adopted stream had been | If a stream has no record of a token from before its first event or from before a deletion, all sets are asked |

## Options that were not taken

| Option | Why not |
| --- | --- |
| Answer "nothing stored" whenever the key does not reach the name | The floor is the whole cluster's, so a caller with the wrong key would hear that stored events were not |
| Keep for each shard the floor at its creation | It needs a new format, and would protect no cluster before `upgrade finish` |
| Refuse to delete a pool whose adopted streams have had saves | It is a rule of apply, and would not help a cluster that has already deleted one |

## What it costs

No format or message changed. A key can learn that an old token of a shard outside its prefix stored nothing, though not that shard's name.
A block can no longer be settled by the id of one of its streams, which no client did and the manual never offered. A set that has stopped can
delay the settling of a stream in another set, but only for an old token from before that stream's first event or from before a deletion.
