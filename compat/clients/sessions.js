// Signs in and out of the Express app.
import assert from "node:assert/strict";
import { client, HOUR, stop, visit } from "./session_app.js";

const login = await visit("/login");
const cookie = login.headers.get("set-cookie").split(";")[0];
const key = `sess:${await login.text()}`;

// A visit that changes nothing must still renew the session, or an active user is logged out.
await client.pExpire(key, HOUR / 6);
assert.ok((await client.pTTL(key)) <= HOUR / 6);
assert.equal(await (await visit("/me", cookie)).text(), "ada");
assert.ok((await client.pTTL(key)) > HOUR / 2);

await (await visit("/logout", cookie)).text();
assert.equal(await (await visit("/me", cookie)).text(), "nobody");
console.log("passed");
await stop();
