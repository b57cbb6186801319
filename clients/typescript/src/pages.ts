// A stream's reader that gets events and is quick has the door push the next pages. Anything may end a push, and
// the reader then asks for its next page. So only that request meets errors, and only it tells a door that has failed.
// See journal/features-in-other-languages.md.

import { create, type MessageInitShape } from "@bufbuild/protobuf";
import { type Doors, POLL_MS } from "./doors.js";
import { LostEventsError } from "./errors.js";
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
// A reader that has spent half a round trip on its pages, within these bounds, checks that those which were pushed
// meanwhile are not trimmed. A reply to a request would be as old.
const LEAST_UNCHECKED_MS = 10;
const MOST_UNCHECKED_MS = 40;

function after({ shard, subject, stale, from, mark }: ReadRequest, page: ReadResponse): ReadRequest {
  page.mark ||= mark;
  // A stale server's end may lie before the position that another has reached.
  if (page.next > from) from = page.next;
  return create(ReadRequestSchema, { shard, subject, stale, from, mark: page.mark });
}

async function* pushed(doors: Doors, request: ReadRequest, signal?: AbortSignal): AsyncGenerator<ReadResponse, void> {
  const door = await doors.watch.door(signal);
  let untilCheckMs = LEAST_UNCHECKED_MS;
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
      const back = performance.now();
      if (push.signal.aborted || back - came > QUICK_MS) return;
      untilCheckMs -= back - came;
      if (untilCheckMs < 0) {
        const { first } = await doors.call((service, call) => service.describe({ shard: request.shard }, call), {
          signal: push.signal,
        });
        if (first > page.next) return;
        untilCheckMs = Math.min(Math.max((performance.now() - back) / 2, LEAST_UNCHECKED_MS), MOST_UNCHECKED_MS);
      }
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
  let request = first;
  let had = first.from; // the caller has had no event from this number on
  const pass = (page: ReadResponse) => {
    had = (page.events.at(-1)?.seq ?? had - 1n) + 1n;
    request = after(request, page);
    return request;
  };
  if (first.sinceUnixMs && first.subject) {
    // The read may begin at an event of any subject.
    for await (const page of streamPages(doors, { ...first, subject: "" }, signal)) {
      for (const event of page.events) if (event.subject === first.subject) had = event.seq + 1n;
      request = after(request, page);
      yield page;
      if (page.events.some((event) => event.timeUnixMs >= first.sinceUnixMs)) break;
    }
  }
  for (;;) {
    const asked = performance.now();
    const { waitMs } = request;
    let page: ReadResponse;
    try {
      page = await doors.call((service, call) => service.read(request, call), { signal, waitMs, traffic: "reads" });
    } catch (error) {
      const lostOthers = error instanceof LostEventsError && request.subject && had <= error.first;
      if (!lostOthers || error.first >= request.from) throw error;
      request = { ...request, from: BigInt(error.first) }; // the lost events were all passed over
      continue;
    }
    const polled = pass(page);
    yield page;
    if (page.events.length > 0 && !request.stale && performance.now() - asked < QUICK_MS) {
      for await (const more of pushed(doors, request, signal)) {
        pass(more);
        yield more;
      }
    }
    if (request === polled && page.next >= page.end) {
      request.waitMs = POLL_MS;
      await pause(POLL_GAP_MS);
    }
  }
}

/** Yields a feed's pages for ever. */
export async function* feedPages(
  doors: Doors,
  start: Uint8Array,
  requestAt: (position: Uint8Array, waitMs: number) => MessageInitShape<typeof FeedRequestSchema>,
  signal?: AbortSignal,
): AsyncGenerator<FeedResponse> {
  for (let [position, waitMs] = [start, 0]; ; ) {
    const request = requestAt(position, waitMs);
    const page = await doors.call((service, call) => service.feed(request, call), { signal, waitMs, traffic: "reads" });
    position = Buffer.from(page.position);
    waitMs = page.caughtUp ? POLL_MS : 0; // no wait may delay the news that the feed has caught up
    yield page;
    if (page.caughtUp) await pause(POLL_GAP_MS);
    signal?.throwIfAborted();
  }
}
