// @ts-check
// A record service behind `fenceline sidecar`. It stores each record with its ticket. When it
// answers, it names that ticket and the one of the reader's own grant. The sidecar does the rest.
//
//   node service.mjs PORT DIRECTORY
//
// DIRECTORY holds NAME.data, NAME.ticket, and each reader's ticket in NAME.KEY.reader. A reader
// shows its secret KEY by asking for /records/NAME?key=KEY.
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
  const [, name, key] = /^\/records\/([\w-]+)\?key=([\w-]+)$/.exec(request.url ?? "") ?? [];
  if (name === undefined) {
    response.writeHead(404).end();
    return;
  }
  const reader = await readFile(join(directory, `${name}.${key}.reader`), "utf8");
  // The ticket that the data was stored under, never a newer one. A record is written only once.
  const ticket = await readFile(join(directory, `${name}.ticket`), "utf8");
  const data = await open(join(directory, `${name}.data`));
  // The reader's ticket must never stand in for a missing one.
  const tickets = ticket.trim() && `${ticket.trim()},${reader.trim()}`;
  response.writeHead(200, { "Fenceline-Tickets": tickets });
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
