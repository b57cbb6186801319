# Servers whose clocks had been put right refused a valid certificate for a minute

## Found by

An independent test of certificates and clocks.

## How it showed

Two of three servers booted three years ahead, and their clocks were corrected. All three went on refusing a gateway, whose certificate ended before theirs, for about 50 s. No release had the fault.

## Cause

Nodes refuse what has expired for most servers, and a server told its time only once a minute, or with other news.

## Fix

A server checks each second whether that time has gone back, and then announces it at once.

## Cost

One message to each door for each such step.

## Test

`TestServersSoonSayThatTheirClocksHaveBeenPutBack` in `internal/server`.
