import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, createServer } from "node:net";
import { test } from "node:test";
import { Directory } from "../src/directory.js";
import { Door } from "../src/door.js";
import { NoAnswerError } from "../src/errors.js";
import { Settings } from "../src/settings.js";

test("a door that drops a handshake gets no other for appends until it answers", async (t) => {
  const server = createServer((socket) => socket.destroy()).listen(0, "127.0.0.1");
  await once(server, "listening");
  const addr = `127.0.0.1:${(server.address() as AddressInfo).port}`;
  const door = new Door(addr, new Directory(new Settings({ addrs: addr, env: {} })));
  t.after(() => {
    door.leave();
    server.close();
  });
  await door.frames.connect(20_000);
  await assert.rejects(door.prepareAppends(), NoAnswerError);
});
