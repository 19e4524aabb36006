// Drives the unmodified @skyware/jetstream client: client.mjs JOURNAL FRAMES CURSOR URL...
// It appends each event to the journal, and moves to the next node when a connection ends.
import { appendFileSync } from "node:fs";
import { Jetstream } from "@skyware/jetstream";
import WebSocket from "ws";

const [journal, frames, cursor, ...urls] = process.argv.slice(2);
class Plain extends WebSocket {
  constructor(url) {
    super(url, { perMessageDeflate: false });
  }
}
// Node's own WebSocket offers deflate.
const jetstream = new Jetstream({ endpoint: urls[0], cursor: Number(cursor), ws: frames === "plain" ? Plain : undefined });
const note = (event) => appendFileSync(journal, JSON.stringify(event) + "\n");
let node = 0;
for (const kind of ["commit", "account", "identity"]) jetstream.on(kind, note);
jetstream.on("open", () => note({ kind: "open", node, extensions: jetstream.ws.extensions }));
jetstream.on("close", () => {
  if (jetstream.url.host === new URL(jetstream.ws.url).host) node = (node + 1) % urls.length;
  jetstream.url.host = new URL(urls[node]).host;
});
jetstream.start();
