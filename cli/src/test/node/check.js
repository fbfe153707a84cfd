// Takes a connection string, and exits with an error unless node-postgres works against it.
import assert from "node:assert/strict";
import pg from "pg";
import Cursor from "pg-cursor";

const client = new pg.Client({ connectionString: process.argv[2] });
await client.connect();

const opened = new Date(2024, 1, 29, 1, 2, 3, 456);
const owner = "O'Neil \\ é😀";
const insert = "INSERT INTO account (id, owner, balance, opened) VALUES ($1, $2, $3, $4)";
assert.equal((await client.query(insert, [7001, owner, "12.50", opened])).rowCount, 1);
const found = await client.query("SELECT id, owner, balance, opened, id > 0 AS known FROM account WHERE id = $1", [7001]);
assert.deepEqual(found.rows, [{ id: 7001, owner, balance: "12.50", opened, known: true }]);

await client.query("BEGIN");
for (let id = 7002; id <= 7100; id++) {
  await client.query({ name: "open-account", text: insert, values: [id, "node", 1, null] });
}
await client.query("COMMIT");
const totals = await client.query("SELECT accounts, total FROM owner_totals WHERE owner = $1", ["node"]);
assert.deepEqual(totals.rows, [{ accounts: "99", total: "99.00" }]);

const cursor = client.query(new Cursor("SELECT id FROM account WHERE owner = $1 ORDER BY id", ["node"]));
assert.deepEqual(await cursor.read(2), [{ id: 7002 }, { id: 7003 }]);
assert.equal((await cursor.read(1000)).length, 97);
await cursor.close();

const updated = await client.query("UPDATE account SET balance = balance + $1 WHERE id = $2 RETURNING balance", [2, 7002]);
assert.deepEqual(updated.rows, [{ balance: "3.00" }]);

await assert.rejects(client.query("SELECT nope FROM account"), { code: "42703", position: "8" });
await assert.rejects(client.query(insert, ["many", "x", 1, null]), { code: "22P02" });
const results = await client.query("SELECT 1 AS one; SHOW server_encoding");
assert.deepEqual(results.map((result) => result.rows), [[{ one: 1 }], [{ server_encoding: "UTF8" }]]);

await client.end();
console.log("node-postgres works");
