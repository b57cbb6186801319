# A client that kept opening silent connections filled a door

## Found by

An independent test of the fixes of the doors.

## How it showed

A gateway had room for 256 connections, and one client opened 200 a second and sent nothing. None of 20 other clients got in.

## Cause

Only connections that spoke HTTP gave way at a full door. A silent one kept its place for the 10 s that it has to say hello.

## Fix

Any connection that has shown no key gives way to a newcomer, oldest first. While there are at most 32 such connections, each
has a second to show one, so that newcomers do not push each other out of the last places. All 20 clients now get in.

## Cost

At a full door, a client whose handshake is slow may be closed with no reason given. It then tries another door.

## Test

`TestSilentConnectionsCannotFillADoor` in `internal/door`.
