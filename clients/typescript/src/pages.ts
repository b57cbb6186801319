// A stream's reader that gets events and is quick has the door push the next pages. Anything may end a push, and
// the reader then asks for its next page. So only that request meets errors, and only it tells a door that has failed.
// See journal/features-in-other-languages.md.

import { setImmediate } from "node:timers/promises";
import { create, type MessageInitShape } from "@bufbuild/protobuf";
import type { Door, Request } from "./door.js";
import { type Doors, POLL_MS } from "./doors.js";
import {
  type FeedRequestSchema,
  type FeedResponse,
  type ReadRequest,
  ReadRequestSchema,
  type ReadResponse,
} from "./gen/driftproof/v1/driftproof_pb.js";
import { onAbort, pause } from "./waiting.js";

/** This lets events gather between the polls of a reader that has caught up. */
const POLL_GAP_MS = 3;
// Pushed pages grow old while they wait for the reader, and no header comes with them.
const QUICK_MS = 250;
const LONGEST_PUSH_MS = 3000;

function after({ shard, subject, stale, from, mark }: ReadRequest, page: ReadResponse): ReadRequest {
  page.mark ||= mark;
  // A stale server's end may lie before the position that another has reached.
  if (page.next > from) from = page.next;
  return create(ReadRequestSchema, { shard, subject, stale, from, mark: page.mark });
}

async function* pushed(door: Door, request: ReadRequest, signal?: AbortSignal): AsyncGenerator<ReadResponse, void> {
  const push = new AbortController();
  const end = () => push.abort();
  const listeners = [signal, door.left].map((cause) => onAbort(cause, end));
  const life = setTimeout(end, LONGEST_PUSH_MS).unref();
  const silence = setTimeout(end, 2 * QUICK_MS).unref();
  try {
    for await (const page of door.follow(request, push.signal)) {
      const came = performance.now();
      silence.refresh();
      yield page;
      if (push.signal.aborted || performance.now() - came > QUICK_MS) return;
    }
  } catch {
    // The next request meets the cause again, if it lasts.
  } finally {
    clearTimeout(life);
    clearTimeout(silence);
    for (const stopListening of listeners) stopListening();
    end();
  }
}

/** Yields a stream's consecutive pages for ever. Each has a mark, if any so far had. */
export async function* streamPages(
  doors: Doors,
  first: ReadRequest,
  signal?: AbortSignal,
): AsyncGenerator<ReadResponse> {
  for (let request = first; ; ) {
    const asked = performance.now();
    const { waitMs } = request;
    const page = await doors.call((service, call) => service.read(request, call), { signal, waitMs, traffic: "reads" });
    const polled = after(request, page);
    request = polled;
    yield page;
    if (page.events.length > 0 && !request.stale && performance.now() - asked < QUICK_MS) {
      for await (const more of pushed(await doors.watch.door(signal), request, signal)) {
        request = after(request, more);
        yield more;
      }
    }
    if (request === polled && page.next >= page.end) {
      request.waitMs = POLL_MS;
      await pause(POLL_GAP_MS);
    }
  }
}

/** Yields a feed's pages for ever. While a quick reader is behind, its next page is on its way. A group's may not be. */
export async function* feedPages(
  doors: Doors,
  start: Uint8Array,
  requestAt: (position: Uint8Array, waitMs: number) => MessageInitShape<typeof FeedRequestSchema>,
  signal?: AbortSignal,
): AsyncGenerator<FeedResponse> {
  let [position, waitMs, quick] = [start, 0, false];
  const feed: Request<FeedResponse> = (service, call) => service.feed(requestAt(position, waitMs), call);
  const tryOnce = async () => doors.ask(await doors.watch.door(signal), feed, { signal, traffic: "reads" });
  for (let early: FeedResponse | undefined; ; ) {
    const page = early ?? (await doors.call(feed, { signal, waitMs, traffic: "reads" }));
    const behind = !page.caughtUp;
    page.caughtUp &&= !early; // the reader may have appended since it was asked for
    position = Buffer.from(page.position);
    waitMs = page.caughtUp ? POLL_MS : 0; // no wait may delay the news that the feed has caught up
    const began = performance.now();
    // If this fails, the request that follows meets the cause again.
    const next = behind && quick && !requestAt(position, 0).group ? tryOnce().catch(() => undefined) : undefined;
    if (next) await setImmediate().then(() => setImmediate()); // Node writes the request in the second turn
    yield page;
    quick = performance.now() - began < QUICK_MS;
    if (page.caughtUp) await pause(POLL_GAP_MS);
    early = quick ? await next : undefined;
    signal?.throwIfAborted();
  }
}
