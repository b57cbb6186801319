import { invalid } from "./errors.js";

/** An event or a cursor. A string is stored as UTF-8. */
export type Data = string | Uint8Array;

/** An event with a subject, such as a parcel, by which `read` and `feed` can select it. */
export interface Message {
  /** It has at most 255 bytes, and no control characters. An empty one means none. */
  readonly subject?: string | undefined;
  readonly data: Data;
}

/** What one call stores. */
export type Events = Data | Message | readonly (Data | Message)[];

/** What is past one of these is refused before anything is sent. */
export const limits = {
  eventBytes: 1 << 20,
  appendBytes: 4 << 20,
  appendEvents: 65_536,
  cursorBytes: 128,
  nameBytes: 255,
} as const;

export const SHARDS_PER_CALL = 4096;

export function checkName(name: string, what = "name"): void {
  if (typeof name !== "string") throw invalid(`a ${what} must be a string, not ${typeof name}`);
  if (/[\p{Cc}\p{Cs}\ufeff]/u.test(name))
    throw invalid(`the ${what} ${JSON.stringify(name)} holds an invisible character`);
  checkInteger(`the length of a ${what} in bytes`, Buffer.byteLength(name), 1, limits.nameBytes);
}

/** Takes the cluster's version too, since an earlier release would drop a subject in silence. */
export function checkSubject(subject: string | undefined, version: number): string {
  if (subject === undefined || subject === "") return "";
  checkName(subject, "subject");
  if (version < 5) throw invalid("subjects need version 5 of the cluster: finish its upgrade, and connect again");
  return subject;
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

const isMessage = (event: Data | Message): event is Message =>
  typeof event === "object" && event !== null && "data" in event;

/** The subjects are left out if no event has one, and may be fewer than the events. */
export function copyEvents(events: Events, cluster: { readonly version: number }) {
  const list = (Array.isArray(events) ? events : [events]) as readonly (Data | Message)[];
  checkInteger("the number of events in an append", list.length, 0, limits.appendEvents);
  const copies: Buffer[] = [];
  let subjects: string[] | undefined;
  let bytes = 0;
  for (const event of list) {
    const copy = copyOf("an event", isMessage(event) ? event.data : event, limits.eventBytes);
    const subject = isMessage(event) && checkSubject(event.subject, cluster.version);
    if (subject) {
      subjects = padded(subjects, copies.length);
      subjects.push(subject);
      bytes += Buffer.byteLength(subject);
    }
    copies.push(copy);
    bytes += copy.length;
    if (bytes > limits.appendBytes) throw invalid(`an append is at most ${limits.appendBytes} bytes`);
  }
  return { copies, subjects, bytes };
}

/** Adds empty subjects until there are so many. */
export function padded(subjects: string[] | undefined, length: number): string[] {
  const all = subjects ?? [];
  while (all.length < length) all.push("");
  return all;
}

/** Wraps received bytes without copying them. */
export function asBuffer(bytes: Uint8Array): Buffer {
  return Buffer.from(bytes.buffer, bytes.byteOffset, bytes.length);
}
