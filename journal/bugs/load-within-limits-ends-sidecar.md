# SC4: loads within the stated limits ended the sidecar

## Who found it

A model tester.

## How it showed

20 slow readers of 12 MB records, 700 writes of 1 MB to a slow service, or 1,000 paused downloads each ended the sidecar
with `OutOfMemoryError`.

## Cause

Each limit was for one connection, and 1,024 times any of them is more than the heap of 512 MiB. A line also kept its
grown buffer for the whole response, and a write's body was copied twice.

## Fix

`Room` counts bytes against a part of the heap. Requests' bodies are counted as they arrive, before Netty gathers them,
and the rest of one that does not fit is dropped so that its sender can read the 429. Long lines are counted too. Each
connection has 64 KiB uncounted, so large loads shut no small call out. Nothing waits for room, since two lines that
each held half could wait for each other.

Downloads are not counted, as refusing some would break the promise of 1,024 connections. The heap may now grow to 2
GiB, which holds all their buffers.

## Wrong turns

The first fix went on counting an upload that had already got 413 and was being dropped. A tester showed that one such
upload of 300 MiB took all the room for as long as its connection stayed open.

## Test

`OverloadIT` gives a sidecar 128 MiB, sends it more than that in both ways, and then checks that it serves again.

## Cost

Under such a load the sidecar can take 2 GiB in place of dying at 0.5. A reader can get 429, or a reset if its response
had begun. An `ExportServer` in your own process refuses large requests beyond an eighth of its heap. Speed was not
measured.
