# Removing a set into another

## Problem

`set remove` could copy a set's history only to the servers, which have the smallest disks. At 3 TB a day for each copy, no set that had run for long could be retired.

## Options

These were weighed on paper.

| Option | For | Against |
| --- | --- | --- |
| Split the history by slot, and merge it into the runs of the sets that now own each slot | Even use of the disks, and the set's number goes | Every run of both sides is rewritten. Runs are named by their set's chain of digests, so each receiver's chain changes, and feed positions, which have a place in each set, become invalid |
| Give each of several sets a stretch of the log | Even use of the disks, and no rewriting | A set's runs then have several lists of members, which reads, merging, retention and erasure must all follow |
| **Keep the set, and make another set's nodes its members** | The change of members that exists copies it, under load and through any crash. Runs, positions and the archive stay as they are | One set must have room for all of it, less what is archived or has expired |

We chose the last. It is how the servers already held a removed set, and a node could already hold several.

## Rules

- A removed set names its host, and its members follow the host's after every command and step. If the host is removed in its turn, the chain is followed to its end.
  We first meant to point the guests at the new host. Keeping the chain makes a cancelled removal bring them back with no further code.
- A host's change does not end while one of its guests is still changing. Otherwise two replacements in a row could turn off a majority of a guest's copies.
  A first version found the guests by the nodes that they share, and a host and its guest then waited for each other.
  A guest must not end first either, so they now end in one entry: see [the loss that showed this](bugs/cancel-names-too-few-nodes-and-a-set-is-lost.md).
- A host must have nodes of its own, so there is no cycle. A set cannot be removed while another is still being removed into it.

## What is left

A removed set cannot be moved again by itself, and it still counts toward the limit of sets.
