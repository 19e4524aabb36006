// A client of the second protocol, with client.mjs's arguments and journal. It is our own, and decompresses with Node's libzstd.
// Like the official ones it drops an event whose seq does not rise, and connects again with its last seq.
import assert from "node:assert";
import { appendFileSync } from "node:fs";
import { setTimeout } from "node:timers/promises";
import { zstdDecompressSync } from "node:zlib";
import WebSocket from "ws";

const [journal, , cursor, ...urls] = process.argv.slice(2);
const note = (event) => appendFileSync(journal, JSON.stringify(event) + "\n");
const address = (node, method) => `http://${new URL(urls[node]).host}/xrpc/network.bsky.jetstream.${method}`;
const dictionary = Buffer.from(await (await fetch(address(0, "getZstdDictionary"))).arrayBuffer());

for (let node = 0, seq = 0; ; node = (node + 1) % urls.length) {
  const socket = new WebSocket(address(node, `subscribeEvents?cursor=${seq || cursor}&zstdDictionary=${dictionary.readUInt32LE(4)}`), "xrpc.v1.json");
  socket.on("open", () => note({ kind: "open", node, extensions: socket.extensions }));
  socket.on("error", (error) => console.error(error.message));
  socket.on("message", (data) => {
    const { payload } = JSON.parse(zstdDecompressSync(data, { dictionary }));
    assert(payload.seq < 1e15);
    if (payload.seq <= seq) return;
    seq = payload.seq;
    note({ kind: payload.$type.split("#")[1], did: payload.did, time_us: seq, commit: payload });
  });
  await new Promise((closed) => socket.on("close", closed));
  await setTimeout(200);
}
