// An app for Tap's webhooks, on the unmodified @atproto/tap: webhook.mjs PORT PASSWORD [JOURNAL].
import { appendFileSync } from "node:fs";
import { createServer } from "node:http";
import { json } from "node:stream/consumers";
import { assureAdminAuth, parseTapEvent } from "@atproto/tap";

const [port, password, journal] = process.argv.slice(2);
const failed = new Set();

// Each event is appended to the journal before it is answered. One in fifty fails the first time.
createServer(async (request, response) => {
  assureAdminAuth(password, request.headers.authorization);
  const body = await json(request).catch(() => null); // A node may be killed as it writes.
  if (!body) return response.writeHead(400).end();
  const event = parseTapEvent(body);
  if (!journal) return response.end();
  if (event.id % 50 === 0 && !failed.has(event.id)) {
    failed.add(event.id);
    return response.writeHead(500).end();
  }
  appendFileSync(journal, `${process.pid} ${JSON.stringify({ id: event.id, [event.type]: event })}\n`);
  response.end();
}).listen(Number(port), "127.0.0.1");
