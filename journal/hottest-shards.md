# The hottest shards

The status page ranked the last 2,048 sampled appends by load, which mixes events and bytes. It gave no rates, and went on naming a shard after all traffic had stopped.

| Option | Verdict |
| --- | --- |
| Counters for each shard | 16 bytes for each of millions, a further cache miss in apply, and a scan for each question |
| A sketch of heavy hitters, one for each order | A second and third mechanism on the path of every append |
| A metric with a label for the shard | Series would come and go without bound, and a monitor key may see no names |
| **The sample that [dealing by load](dealing-by-load.md) takes** | Chosen. A pick gets 4 more bytes, for how much of its load is events, and the ring of 2,048 goes |

The ranking covers the last whole span and the present one. With only the last, a burst would not show for up to 4 s. It is made when someone asks, and kept for a second, since any key may ask.
A server that is catching up applies appends faster than they came, and so overstates all rates alike.

`driftproof hot` fails if a key may see none of the shards. An empty list would look like an idle cluster to a script.
