// Makes the calls that it reads on standard input through the client for Node, without waiting between them.

import { createInterface } from "node:readline";
import { connect } from "../../clients/node/index.js";

const db = connect();
for await (const line of createInterface({ input: process.stdin })) {
  const [id, method, params] = JSON.parse(line);
  db.call(method, params).then(
    (result) => console.log(JSON.stringify({ id, result })),
    (error) => console.log(JSON.stringify({ id, error: { ...error, message: error.message } })),
  );
}
db.close();
