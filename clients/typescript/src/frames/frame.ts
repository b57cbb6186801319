// This folder has the frames in which appends and renewals go to a door, and the rules for sending appends. Nothing in
// it has a clock or a socket. The Go package internal/net/wire defines the formats, and the tests check cases that it
// has recorded.

import crc32c from "crc-32/crc32c.js";

/** The envelope is a version u8, a type u8, the body's size u32 and a checksum u32, all little-endian. */
export const HEADER = 10;
export const VERSION = 1;

export const Type = {
  hello: 1,
  welcome: 2,
  error: 3,
  appends: 4,
  acks: 5,
  request: 6,
  reply: 7,
  notices: 8,
  probe: 9,
  probed: 10,
  credit: 11,
  held: 12,
} as const;

/** Returns the CRC-32C of a body, begun from the frame's type as if that were the sum so far. */
export const checksum = (type: number, body: Uint8Array) => crc32c.buf(body, type) >>> 0;
