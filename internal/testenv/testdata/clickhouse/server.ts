// As much of ClickHouse's HTTP interface as the tests need, in front of the embedded engine.
//   node server.ts DIRECTORY PORT
import { randomUUID } from "node:crypto";
import { rm, writeFile } from "node:fs/promises";
import { createServer, type IncomingMessage, type ServerResponse } from "node:http";
import { Session } from "chdb";

const [directory, port] = process.argv.slice(2);
const quote = (text: string, mark: string): string => mark + text.replace(/[\\'`]/g, "\\$&") + mark;

async function answer(request: IncomingMessage): Promise<Uint8Array | undefined> {
  const body: Buffer = Buffer.concat(await request.toArray());
  const file = `${directory}/${randomUUID()}.rows`;
  const params: Record<string, string> = Object.fromEntries(new URL(request.url!, "http://localhost").searchParams);
  const { query, database = "default", default_format: format = "TSV", wait_end_of_query: _, ...settings } = params;
  const session = new Session(directory);
  try {
    await session.queryAsync(`USE ${quote(database, "`")}`);
    const assignments: string[] = Object.entries(settings).map(([name, value]) => `${name} = ${quote(value, "'")}`);
    if (assignments.length) await session.queryAsync(`SET ${assignments.join()}`);
    if (!query) return (await session.queryAsync(body.toString(), { format })).bytes();
    // Rows that follow the statement would end at the first two newline bytes.
    await writeFile(file, body);
    await session.queryAsync(query.replace("FORMAT", `FROM INFILE ${quote(file, "'")} FORMAT`));
  } finally {
    session.close();
    if (query) await rm(file, { force: true });
  }
}

// The engine stops when its last session closes.
export const keeper = new Session(directory);

createServer({ keepAliveTimeout: 30_000 }, (request: IncomingMessage, response: ServerResponse): void => {
  answer(request).then(
    (reply) => response.end(reply),
    (error: Error) => response.writeHead(500, { "X-ClickHouse-Exception-Code": /Code: (\d+)/.exec(error.message)?.[1] ?? "1002" }).end(error.message),
  );
}).listen(Number(port), "127.0.0.1");
