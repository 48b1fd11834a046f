# A zip entry's comment reached the file after its receipt

## Who found it

A model tester, on the running programs of 0.5.0 (G2).

## How it showed

The comment was first written at `close`, with no permit.

## Cause

The central directory passed as a trailer, but it is the only place that has the comments.

## Fix

Each comment is written as an effect under the tickets of the work that put its entry, or that set the archive's. A
revoked one is left out. One that cannot be confirmed is left out too, and `finish` throws once the directory is whole.

## Wrong turns

One permit for the whole directory would exceed the guard's limit of tickets, and its refusal would cost every other
patient's entries, since `close` cannot be repeated. Refusing comments would break valid programs. My first build
installed no hooks at all, since each hook is first called with nulls.

## What the fix broke

A model tester closed the guard before the stream. The permit's `IllegalStateException` then cost the file its directory.
It now costs only the comment (`zipStreamWithACommentGetsItsDirectoryAfterItsGuardHasClosed`).

## Test

`DeferredOutputIT.commentsOfAZipStreamAreWrittenOnlyWhileTheirTicketsAreCurrent`, which failed on 0.5.0's jars.

## Cost

An effect and a flush for each entry that has a comment. A comment is lost, with an error, if the file is finished
during an outage or a hold.
