// The cursor of a source that numbers its items. The Go client's `Source` explains it, and has the same cursors.

import { checkInteger, type Data } from "./checks.js";
import { DriftproofError, invalid } from "./errors.js";
import type { Outbox } from "./outbox.js";
import { Turns } from "./turns.js";

/** What a source says about one of its partitions. */
export interface SourceInfo {
  /** It changes when the partition is created again, as a topic's id or a stream's time of creation does. */
  history: Data;
  /** The number of the oldest item that is kept. */
  first: number;
  /** The number of the next item to be written. */
  end: number;
  /** The number of a new partition's first item: 0 in Kafka, which is the default, and 1 in JetStream. */
  origin?: number | undefined;
  /** Goes on in another history that has the last stored item. Set it only if no writer can repeat an identity. */
  copies?: boolean | undefined;
  /**
   * Goes on although the last stored item was dropped while no worker ran, which is otherwise refused. Set it only if
   * the source never loses an item that it has shown. See journal/source-cursors.md.
   */
  neverReuses?: boolean | undefined;
}

/** A Block, for which T is Item, or a Lease, for which T is Data. */
export interface Appender<T> {
  readonly cursor: Buffer;
  /** @internal */
  readonly outbox?: Outbox;
  send(events: T | readonly T[], options: { cursor: Data }): Promise<unknown>;
}

const DOUBTED = "!";
const AGED = "~";
const NO_ITEM = "-";
const CURSOR = /^([0-9]+)(?: ([0-9a-f]+) ([0-9a-f]+|-)([!~]?))?$/;
const RECREATED = "it has been created again, and its numbers are those of other items";

/** @internal Returns the cursor that a block or a lease has last sent, or else that of its grant. */
export function latestCursor<T>(to: Appender<T>): string {
  return Buffer.from(to.outbox?.cursor ?? to.cursor).toString();
}

/** @internal FNV-1a of 64 bits, in two halves. Its prime is 2^40 + 0x1b3. */
export function checksum(data: Data): string {
  let high = 0xcbf29ce4;
  let low = 0x84222325;
  for (const byte of typeof data === "string" ? Buffer.from(data) : data) {
    const mixed = (low ^ byte) >>> 0;
    const product = mixed * 0x1b3;
    high = (Math.imul(high, 0x1b3) + (mixed << 8) + Math.floor(product / 2 ** 32)) >>> 0;
    low = product >>> 0;
  }
  return high ? high.toString(16) + low.toString(16).padStart(8, "0") : low.toString(16);
}

/** Kafka's clients give offsets as strings or bigints, which would compare wrongly. */
function checkNumbers({ first, end, origin = 0 }: SourceInfo): void {
  for (const [name, value] of Object.entries({ first, end, origin })) checkInteger(`a source's ${name}`, value, 0);
}

/**
 * Checks the cursor of a block or a lease against its source, and rejects with `source_changed` if items may be skipped.
 * Read from `Source.next` on, and give each item to `Source.send`. With no cursor, reading starts at the oldest item.
 * A second call under one grant goes on from the latest cursor that was sent.
 */
export async function resumeSource<T>(to: Appender<T>, info: SourceInfo): Promise<Source<T>> {
  checkNumbers(info);
  const source = new Source(to, info);
  await source.resume(info);
  return source;
}

/**
 * Keeps a source's cursor. Calls take turns, and once one has rejected with `source_changed`, all do. If the connection
 * to the source breaks, return from the handler, or call `check` before you read on.
 */
export class Source<T> {
  readonly #to: Appender<T>;
  readonly #origin: number;
  readonly #history: string;
  readonly #neverReuses: boolean;
  /** The first number that is not stored. */
  #due: number;
  /** Is set until the item before `#due` has been read again, or may be done without. */
  #unchecked = false;
  /** Is set if the latest check did not get that item, though the source had older ones. */
  #missed = false;
  /** What the latest cursor says. All are empty if it is a count alone. */
  #saved = { history: "", item: "", mark: "" };
  /** With no cursor, these are the numbers at which it may start, until it has stored an item. */
  #starts: { earliest: number; latest: number } | undefined;
  readonly #turns = new Turns(1);
  #refusal: DriftproofError | undefined;

  /** @internal */
  constructor(to: Appender<T>, info: SourceInfo) {
    this.#to = to;
    this.#origin = info.origin ?? 0;
    this.#history = checksum(info.history);
    this.#neverReuses = info.neverReuses ?? false;
    this.#due = Math.max(info.first, this.#origin);
  }

  /** @internal */
  async resume(info: SourceInfo): Promise<void> {
    const text = latestCursor(this.#to);
    if (text) {
      const [, digits, history = "", item = "", mark = ""] = CURSOR.exec(text.trim()) ?? [];
      const count = Number(digits);
      if (!Number.isSafeInteger(count)) {
        const rule = "it must be a number, alone or with two checksums";
        throw invalid(`the cursor ${JSON.stringify(text)} is not a source's: ${rule}`);
      }
      this.#due = this.#origin + count;
      this.#unchecked = count > 0;
      this.#saved = { history, item, mark };
      const shown = this.#unchecked && info.first < this.#due && this.#due <= info.end;
      if (this.#recreated && !(shown && info.copies)) throw this.#changed(RECREATED);
      await this.#check(info);
    } else {
      this.#starts = { earliest: this.#due, latest: info.end };
    }
    if (!this.#unchecked && !this.#saved.history) await this.#save(this.#due, NO_ITEM);
  }

  /** The number of the item to read next. At first that is the last one stored, if the source still has it. */
  get next(): number {
    return this.#unchecked ? this.#due - 1 : this.#due;
  }

  /**
   * Compares the cursor with what the source says now. Call it every few seconds while the source is quiet: if that
   * has dropped the last stored item, this notes so in the cursor, without which the next grant would refuse to go on.
   * Call it also before you send a reader's first item, or its first after a quiet time or a reconnect, since the
   * source may have changed meanwhile.
   *
   * It may call `identify` with the number of the last stored item. That must read the item from the source anew, and
   * give the identity that `send` would get for it, or undefined if it is gone. It must not call this object.
   */
  async check(
    info: SourceInfo,
    identify: (number: number) => Data | undefined | Promise<Data | undefined>,
  ): Promise<void> {
    checkNumbers(info);
    if (typeof identify !== "function") throw invalid("checking a source takes a function that reads one of its items");
    await this.#inTurn(async () => {
      await this.#check(info);
      if (!this.#knowsLast || this.#unchecked || info.first >= this.#due) return;
      this.#missed = true;
      const identity = await identify(this.#due - 1);
      if (identity === undefined || identity === null) return;
      const item = checksum(identity);
      this.#missed = false;
      await this.#compareLast(item);
    });
  }

  #inTurn(call: () => Promise<void>): Promise<void> {
    return this.#turns.run(() => (this.#refusal ? Promise.reject(this.#refusal) : call()));
  }

  async #check(info: SourceInfo): Promise<void> {
    const [due, saved, first] = [this.#due, this.#saved, Math.max(info.first, this.#origin)];
    const outdated = "or an outdated server has answered";
    // With a count alone, the next grant would trust it, whatever items it then finds.
    if (checksum(info.history) !== this.#history)
      throw saved.history ? this.#changed(RECREATED) : await this.#doubt(RECREATED);
    if (info.end < due)
      throw await this.#doubt(`it ends before item ${due - 1}, which was stored, so it has lost items ${outdated}`);
    if (first > due) {
      if (!this.#mayStartAt(first)) throw this.#dropped(first);
      await this.#save(first, NO_ITEM);
    } else if (first < due && (saved.mark === AGED || (saved.item === NO_ITEM && !saved.mark))) {
      throw await this.#doubt(`it has the item ${first}, which it had dropped, so it has gone back ${outdated}`);
    } else if (this.#unchecked) {
      if (first === due) this.#doWithoutLast();
    } else if (this.#knowsLast && first === due) {
      await this.#note(AGED);
    }
  }

  /**
   * Sends the events of the item with this number, unless they are stored already. An item may have none. The identity
   * must tell the item from any other that could get its number: give its time of writing and its content.
   */
  async send(number: number, identity: Data, events: T | readonly T[] = []): Promise<void> {
    checkInteger("an item's number", number, 0);
    const item = checksum(identity);
    await this.#inTurn(() => this.#send(number, item, events));
  }

  async #send(number: number, item: string, events: T | readonly T[]): Promise<void> {
    if (this.#unchecked && number === this.#due - 1) return this.#compareLast(item);
    if (this.#unchecked && this.#recreated) throw this.#changed(RECREATED);
    if (number < this.#due && !this.#mayStartAt(number))
      throw await this.#doubt(`it gave item ${number} where ${this.#due} was due`);
    if (number > this.#due) throw this.#dropped(number);
    if (this.#unchecked || this.#missed) this.#doWithoutLast();
    await this.#save(number + 1, item, events);
  }

  get #recreated(): boolean {
    return this.#saved.history !== "" && this.#saved.history !== this.#history;
  }

  get #knowsLast(): boolean {
    return this.#saved.item !== "" && this.#saved.item !== NO_ITEM;
  }

  #mayStartAt(number: number): boolean {
    return this.#starts !== undefined && this.#starts.earliest <= number && number <= this.#starts.latest;
  }

  #changed(why: string): DriftproofError {
    this.#refusal = new DriftproofError("source_changed", `the source no longer matches the cursor: ${why}`);
    return this.#refusal;
  }

  /** Notes a refusal in the cursor, so that it lasts even if the source then drops the evidence. */
  async #doubt(why: string): Promise<DriftproofError> {
    const refusal = this.#changed(why);
    await this.#note(DOUBTED);
    return refusal;
  }

  #dropped(next: number): DriftproofError {
    return this.#changed(`it has dropped the items ${this.#due} to ${next - 1}, which were not yet stored`);
  }

  #doWithoutLast(): void {
    if (this.#recreated) throw this.#changed(RECREATED);
    const seek = `set the cursor to ${this.#due - this.#origin} with \`driftproof pool seek\``;
    if (this.#saved.mark === DOUBTED) {
      const why = "it was seen to have lost items, and has dropped whatever got their numbers";
      throw this.#changed(`${why}. If only an outdated server had answered, ${seek}`);
    }
    if (this.#knowsLast && !this.#saved.mark && !this.#neverReuses) {
      const why =
        "it dropped the last stored item before older ones or while no worker looked, so it may have used numbers again";
      throw this.#changed(`${why}. If it has not, ${seek}`);
    }
    this.#unchecked = false;
  }

  async #compareLast(item: string): Promise<void> {
    const saved = this.#saved;
    const number = this.#due - 1;
    if (saved.item === item && !this.#recreated && saved.mark !== DOUBTED) {
      this.#unchecked = false;
    } else if (saved.item === item || !saved.item) {
      await this.#save(this.#due, item);
    } else if (this.#recreated) {
      throw this.#changed(RECREATED);
    } else {
      const cause = "so it has lost items and used their numbers again";
      throw await this.#doubt(`its item ${number} is not the one that was stored, ${cause}`);
    }
  }

  #cursor(due: number, history: string, item: string): string {
    return `${due - this.#origin} ${history} ${item}`;
  }

  async #save(due: number, item: string, events: T | readonly T[] = []): Promise<void> {
    await this.#to.send(events, { cursor: this.#cursor(due, this.#history, item) });
    if (item !== NO_ITEM) this.#starts = undefined;
    this.#due = due;
    this.#unchecked = this.#missed = false;
    this.#saved = { history: this.#history, item, mark: "" };
  }

  async #note(mark: string): Promise<void> {
    if (this.#saved.mark === mark) return;
    const { history, item } = this.#saved;
    await this.#to.send([], { cursor: this.#cursor(this.#due, history || this.#history, (item || NO_ITEM) + mark) });
    this.#saved.mark = mark;
  }
}
