# An empty `still_live` proved nothing for a large revoke

## Who found it

A model that read the code and the manual of 0.5.0.

## How it showed

The log looks beside only so many targets, and the reply did not say that it had stopped.

## Cause

The limit keeps one request from delaying renewals, so it has to stay.

## Fix

The reply has `still_live_incomplete`. A bulk revoke halves its previews until none has that.

## Test

`EndedTest` checks the reply. The halving has no test of its own.

## Cost

A large revoke makes more previews. It was not timed.
