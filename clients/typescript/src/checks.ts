import { invalid } from "./errors.js";

/** An event or a cursor. A string is stored as UTF-8. */
export type Data = string | Uint8Array;

/** What is past one of these is refused before anything is sent. */
export const limits = {
  eventBytes: 1 << 20,
  appendBytes: 4 << 20,
  appendEvents: 65_536,
  cursorBytes: 128,
  nameBytes: 255,
} as const;

export const SHARDS_PER_CALL = 4096;

export function checkName(name: string): void {
  if (typeof name !== "string") throw invalid(`a name must be a string, not ${typeof name}`);
  if (/[\p{Cc}\p{Cs}\ufeff]/u.test(name))
    throw invalid(`the name ${JSON.stringify(name)} holds an invisible character`);
  checkInteger("the length of a name in bytes", Buffer.byteLength(name), 1, limits.nameBytes);
}

export function checkInteger(what: string, value: number, least: number, most = Number.MAX_SAFE_INTEGER): number {
  if (Number.isInteger(value) && value >= least && value <= most) return value;
  throw invalid(`${what} must be a whole number from ${least} to ${most}, not ${value}`);
}

/** Returns a copy, so that the caller may reuse its buffer while the bytes may still be sent again. */
export function copyOf(what: string, data: Data, most: number): Buffer {
  if (typeof data === "string") {
    if (!data.isWellFormed()) throw invalid(`${what} holds half of a surrogate pair, which UTF-8 cannot store`);
  } else if (!(data instanceof Uint8Array)) {
    throw invalid(`${what} must be a string or a Uint8Array, not ${typeof data}`);
  }
  const copy = Buffer.from(data);
  if (copy.length > most) throw invalid(`${what} is at most ${most} bytes, and this one has ${copy.length}`);
  return copy;
}

export function copyEvents(events: Data | readonly Data[]): { copies: Buffer[]; bytes: number } {
  const list = (Array.isArray(events) ? events : [events]) as readonly Data[];
  checkInteger("the number of events in an append", list.length, 0, limits.appendEvents);
  const copies: Buffer[] = [];
  let bytes = 0;
  for (const event of list) {
    const copy = copyOf("an event", event, limits.eventBytes);
    copies.push(copy);
    bytes += copy.length;
    if (bytes > limits.appendBytes) throw invalid(`an append is at most ${limits.appendBytes} bytes`);
  }
  return { copies, bytes };
}

/** Wraps received bytes without copying them. */
export function asBuffer(bytes: Uint8Array): Buffer {
  return Buffer.from(bytes.buffer, bytes.byteOffset, bytes.length);
}
