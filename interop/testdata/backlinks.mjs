// Reads a list with @atproto/xrpc, each page from the next node: backlinks.mjs SUBJECT SOURCE NODE...
import { XrpcClient } from "@atproto/xrpc";

const [subject, source, ...nodes] = process.argv.slice(2);
const [text, did, integer] = [{ type: "string" }, { type: "string", format: "did" }, { type: "integer" }];
const list = (items) => ({ type: "array", items });
const object = (properties) => ({ type: "object", required: Object.keys(properties), nullable: ["cursor"], properties });
const parameters = { type: "params", properties: { subject: text, source: text, did: list(did), limit: integer, cursor: text } };
const link = object({ did, collection: { type: "string", format: "nsid" }, rkey: { type: "string", format: "record-key" } });
const lexicons = () => Object.entries({
  getBacklinksCount: {},
  getBacklinks: { records: list({ type: "ref", ref: "#link" }), cursor: text },
  getBacklinkDids: { linking_dids: list(did), cursor: text },
}).map(([name, fields]) => ({
  lexicon: 1, id: `blue.microcosm.links.${name}`,
  defs: { link, main: { type: "query", parameters, output: { encoding: "application/json", schema: object({ total: integer, ...fields }) } } },
}));
const clients = nodes.map((node) => new XrpcClient(node, lexicons()));
let turn = 0;
const call = async (name, params) => (await clients[turn++ % clients.length].call(`blue.microcosm.links.${name}`, { subject, source, ...params })).data;

async function all(name, field, params) {
  const items = [];
  for (let cursor; cursor !== null; ) {
    const page = await call(name, { limit: 4, cursor, ...params });
    items.push(...page[field].map((item) => (item.rkey ? `${item.did}/${item.collection}/${item.rkey}` : item)));
    cursor = page.cursor;
  }
  return items.sort();
}

const dids = await all("getBacklinkDids", "linking_dids");
console.log(JSON.stringify({
  ...(await call("getBacklinksCount")), dids,
  records: await all("getBacklinks", "records"), filtered: await all("getBacklinks", "records", { did: dids }),
}));
