// Keeps a table of posts in PostgreSQL, exactly once, from the plain feed.
//
//   npm install
//   npm start -- 127.0.0.1:2480 postgres://user@localhost/name
//
// It exits on any failure, so run it under something that starts it again.
import pg from "pg";
import { WebSocket, createWebSocketStream } from "ws";

type Op = { action: "create" | "update" | "delete"; path: string; record?: { text?: unknown } };
type Change = { did: string; status: string; ops: Op[] };
type Message = { changes: Change[]; cursor?: string; error?: string; message?: string };

const [node, database, consumer = "posts"] = process.argv.slice(2);
const db = new pg.Client(database);
await db.connect();
await db.query("SELECT pg_advisory_lock(hashtext($1))", [consumer]); // A second copy waits here.
await db.query(`
  CREATE TABLE IF NOT EXISTS place (consumer text PRIMARY KEY, cursor text NOT NULL);
  CREATE TABLE IF NOT EXISTS authors (did text PRIMARY KEY, status text NOT NULL);
  CREATE TABLE IF NOT EXISTS posts (did text, path text, text text, PRIMARY KEY (did, path))`);

// PostgreSQL cannot store NUL, and a record can hold anything.
const storable = (value: unknown): string | null => (typeof value === "string" ? value.replaceAll("\0", "\uFFFD") : null);

async function apply({ did, status, ops }: Change): Promise<void> {
  await db.query("INSERT INTO authors VALUES ($1, $2) ON CONFLICT (did) DO UPDATE SET status = $2", [did, storable(status)]);
  for (const op of ops) {
    if (op.action !== "create") await db.query("DELETE FROM posts WHERE did = $1 AND path = $2", [did, op.path]);
    if (op.action !== "delete") await db.query("INSERT INTO posts VALUES ($1, $2, $3)", [did, op.path, storable(op.record?.text)]);
  }
}

// "empty" asks for all from the start. The node refuses it if another database has acked under this name.
let saved: string = (await db.query("SELECT cursor FROM place WHERE consumer = $1", [consumer])).rows[0]?.cursor ?? "empty";
const password = process.env.ATMIRROR_PASSWORD;
const feed = new WebSocket(`ws://${node}/v1/feed/${consumer}?collections=app.bsky.feed.post&cursor=${saved}`, {
  auth: password && `admin:${password}`,
});

// The stream stops reading while the database is busy, which Node's own WebSocket would not.
async function* messages(): AsyncGenerator<Message> {
  const watch = () => setTimeout(() => feed.terminate(), 10_000); // A healthy node is never silent for a second.
  let silence = watch();
  // Any byte counts, since a large message may take minutes on a slow link.
  feed.once("upgrade", ({ socket }) => feed.once("open", () => socket.on("data", () => silence.refresh())));
  for await (const data of createWebSocketStream(feed, { readableObjectMode: true })) {
    clearTimeout(silence);
    yield JSON.parse(data);
    silence = watch();
  }
}

let open = false;
for await (const { changes, cursor, error, message } of messages()) {
  if (error) throw new Error(`${error}: ${message}`);
  if (changes.length === 0 && (!cursor || cursor === saved)) continue;
  if (!open) await db.query("BEGIN");
  for (const change of changes) await apply(change);
  open = !cursor; // A message without a cursor ends inside a large change.
  if (!cursor) continue;
  await db.query("INSERT INTO place VALUES ($1, $2) ON CONFLICT (consumer) DO UPDATE SET cursor = $2", [consumer, cursor]);
  await db.query("COMMIT");
  feed.send(JSON.stringify({ ack: (saved = cursor) }));
}
throw new Error("the node hung up");
