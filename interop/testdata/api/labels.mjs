// Reads all of a labeler's labels with @atproto/api, each page from the next node, and checks their signatures: labels.mjs DID NODE...
import { Agent } from "@atproto/api";
import { verifySignature } from "@atproto/crypto";
import { encode } from "@ipld/dag-cbor";
import assert from "node:assert/strict";

const [labeler, ...nodes] = process.argv.slice(2);
const document = await (await fetch(`http://127.0.0.1:${labeler.split("%3A")[1]}/.well-known/did.json`)).json();
const key = `did:key:${document.verificationMethod[0].publicKeyMultibase}`;
let [turn, cursor] = [0, undefined];
do {
  const agent = new Agent(nodes[turn++ % nodes.length]);
  const { data } = await agent.com.atproto.label.queryLabels({ uriPatterns: ["at://*", "did:*"], sources: [labeler], limit: 7, cursor });
  for (const { sig, ...label } of data.labels) {
    assert.ok(await verifySignature(key, encode(label), sig));
    console.log(label.uri);
  }
  cursor = data.cursor;
} while (cursor);
