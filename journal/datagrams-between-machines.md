# Datagrams between machines

## The question

Appends as datagrams have run only on loopback. There no queue drops a packet, the MTU is 64 KiB, and most of the lab's workers share a socket. The format is about to become final.

**Does the protocol hold with real processes on a real network, with an MTU of 1,500, when gateways are killed and cut off? And is it then quicker than 038032ff?**

A quarter of Harborline answers that: 10,000 processes on eight VMs, four gateways and three servers. A gateway then has as many workers as in [the earlier runs](fleet-on-separate-machines.md).
