import assert from "node:assert/strict";
import { once } from "node:events";
import { constants, createServer, type ServerHttp2Session } from "node:http2";
import type { AddressInfo, Socket } from "node:net";
import { test } from "node:test";
import { Connection } from "../src/connection.js";
import type { Settings } from "../src/settings.js";

test("closing a connection destroys its session only once the present callback has returned", async (t) => {
  const door = createServer((_, response) => response.end()).listen(0, "127.0.0.1");
  t.after(() => door.close());
  await once(door, "listening");
  const addr = `127.0.0.1:${(door.address() as AddressInfo).port}`;
  const connection = new Connection(addr, { ca: () => undefined } as unknown as Settings);
  const stream = await connection.request("GET", "/", {}, {});
  const { session } = stream;
  assert.ok(session);
  await once(stream, "response");
  connection.close();
  assert.equal(session.destroyed, false);
  await new Promise((resolve) => session.once("close", resolve));
});

test("a door's goodbye does not have the session destroyed from inside Node's parser", async (t) => {
  const door = createServer((_, response) => response.end()).listen(0, "127.0.0.1");
  t.after(() => door.close());
  await once(door, "listening");
  const addr = `127.0.0.1:${(door.address() as AddressInfo).port}`;
  const connection = new Connection(addr, { ca: () => undefined } as unknown as Settings);
  const [[served], stream] = await Promise.all([once(door, "session"), connection.request("GET", "/", {}, {})]);
  const { session } = stream;
  assert.ok(session);
  await once(stream.resume(), "close");
  const closed = new Promise((resolve) => session.once("close", resolve));
  served.goaway();
  await once(session, "goaway");
  assert.equal(session.destroyed, false);
  await closed;
});

// Each ends an idle connection. An error event that nobody hears fails the test.
const endings: Record<string, (session: ServerHttp2Session, socket: Socket) => void> = {
  "the door says goodbye": (session) => session.goaway(),
  "the door says goodbye with an error": (session) => session.goaway(constants.NGHTTP2_INTERNAL_ERROR),
  "the door resets it": (_, socket) => socket.resetAndDestroy(),
};

for (const [name, end] of Object.entries(endings)) {
  for (const overlap of [false, true]) {
    test(`a connection is made again after ${name}${overlap ? ", with a call right behind" : ""}`, async (t) => {
      const door = createServer((_, response) => response.end()).listen(0, "127.0.0.1");
      await once(door, "listening");
      const addr = `127.0.0.1:${(door.address() as AddressInfo).port}`;
      const connection = new Connection(addr, { ca: () => undefined } as unknown as Settings);
      t.after(() => {
        connection.close();
        door.close();
      });
      const call = async () => {
        const stream = await connection.request("POST", "/", {}, {});
        const { session } = stream;
        const [[headers]] = await Promise.all([once(stream, "response"), once(stream.end().resume(), "close")]);
        assert.equal(headers[":status"], 200);
        assert.ok(session);
        return session;
      };
      const [[socket], [served], first] = await Promise.all([once(door, "connection"), once(door, "session"), call()]);
      const closed = new Promise((resolve) => first.once("close", resolve));
      end(served, socket);
      // The next call begins when the session is destroyed, and has yet to emit its error.
      while (overlap && !first.destroyed) await new Promise(setImmediate);
      if (!overlap) await closed;
      assert.notEqual(await call(), first);
      await closed;
      assert.ok(first.listenerCount("error") > 0, "a late error would end the process");
    });
  }
}
