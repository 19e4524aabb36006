// Drives the unmodified @atproto/tap client: tap.mjs URL PASSWORD COMMAND [ARGS].
import { appendFileSync } from "node:fs";
import { lexStringify } from "@atproto/lex";
import { SimpleIndexer, Tap } from "@atproto/tap";

const [url, adminPassword, command, ...args] = process.argv.slice(2);
const tap = new Tap(url, { adminPassword });

if (command === "index") {
  // The app of the docs, with a handler that takes some milliseconds. It ends after a number of records.
  // It throws at once on so many records at first.
  let [milliseconds, heartbeatIntervalMs, left, failures = 0] = args.map(Number);
  const indexer = new SimpleIndexer().record(async () => {
    if (failures-- > 0) throw new Error("planned");
    await new Promise((done) => setTimeout(done, milliseconds));
    if (--left === 0) process.exit(0);
  });
  indexer.error((error) => {
    if (error.cause?.message !== "planned") throw error;
  });
  await tap.channel(indexer, { heartbeatIntervalMs }).start();
  throw new Error("the channel ended for good");
} else if (command !== "channel") {
  console.log(JSON.stringify((await tap[command](command.endsWith("Repos") ? args : args[0])) ?? null));
} else {
  // Each event is appended to a file, in the wire's shape, before it is acked.
  // With "fussy", one in fifty fails the first time.
  const [journal, mood] = args;
  const failed = new Set();
  const onEvent = async (event, { ack }) => {
    if (mood === "fussy" && event.id % 50 === 0 && !failed.has(event.id)) {
      failed.add(event.id);
      throw new Error("planned");
    }
    appendFileSync(journal, `${process.pid} ${lexStringify({ id: event.id, [event.type]: event })}\n`);
    // The client reconnects only between events, so an ack that is awaited on a dead connection never returns.
    void ack();
  };
  const onError = (error) => {
    if (error.cause?.message !== "planned" && !error.message.startsWith("failed to send ack")) throw error;
  };
  await tap.channel({ onEvent, onError }, { maxReconnectSeconds: 0.2 }).start();
  throw new Error("the channel ended for good");
}
