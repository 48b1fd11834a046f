// @ts-check
// A record service behind `fenceline sidecar`. It stores each record with its ticket, and names
// that ticket when it answers. The sidecar does the rest.
//
//   node service.mjs PORT DIRECTORY      where DIRECTORY holds NAME.data and NAME.ticket
import { open, readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { join } from "node:path";
import { pipeline } from "node:stream/promises";

const [port, directory] = process.argv.slice(2);

/**
 * @param {import("node:http").IncomingMessage} request
 * @param {import("node:http").ServerResponse} response
 * @returns {Promise<void>}
 */
async function answer(request, response) {
  if (request.url === "/health") {
    response.writeHead(200, { "Fenceline-Tickets": "none" }).end("ok\n");
    return;
  }
  const name = /^\/records\/([\w-]+)$/.exec(request.url ?? "")?.[1];
  if (name === undefined) {
    response.writeHead(404).end();
    return;
  }
  // The ticket that the data was stored under, never a newer one. A record is written only once.
  const ticket = await readFile(join(directory, `${name}.ticket`), "utf8");
  const data = await open(join(directory, `${name}.data`));
  response.writeHead(200, { "Fenceline-Tickets": ticket.trim() });
  await pipeline(data.createReadStream(), response);
}

// Loopback only: whoever reaches this port goes around the sidecar.
createServer((request, response) =>
  answer(request, response).catch((/** @type {NodeJS.ErrnoException} */ error) => {
    if (response.headersSent) {
      response.destroy();
    } else {
      response.writeHead(error.code === "ENOENT" ? 404 : 500).end();
    }
  }),
).listen(Number(port), "127.0.0.1", () => console.log(`listening on port ${port}`));
