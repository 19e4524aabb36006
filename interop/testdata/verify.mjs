// Verifies exports with @atproto/repo: verify.mjs MIRROR PLC DID COUNT. For each it
// prints the revision, and a hash of the sorted lines "PATH CID".
import { createHash } from "node:crypto";
import { verifyRepoCar } from "@atproto/repo";

const [mirror, plc, did, count] = process.argv.slice(2);
const doc = await (await fetch(`${plc}/${did}`)).json();
const key = `did:key:${doc.verificationMethod[0].publicKeyMultibase}`;
const headers = { authorization: `Basic ${btoa(`admin:${process.env.ATMIRROR_PASSWORD}`)}` };
for (let i = 0; i < Number(count); i++) {
  const reply = await fetch(`${mirror}/xrpc/com.atproto.sync.getRepo?did=${did}`, { headers });
  if (!reply.ok) throw new Error(await reply.text());
  const { commit, creates } = await verifyRepoCar(new Uint8Array(await reply.arrayBuffer()), did, key);
  const lines = creates.map((c) => `${c.collection}/${c.rkey} ${c.cid}\n`).sort();
  console.log(commit.rev, createHash("sha256").update(lines.join("")).digest("hex"));
}
