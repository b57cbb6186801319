# Upkeep on separate machines

## The question

At which rate does upkeep keep up when each server has 8 cores and a disk of its own, with TLS, an archive and a group that reads every event, and what bounds it?
One machine cannot say, since its three servers share one disk, and the load alone takes most of its 32 cores.
