# A killed command left an empty configuration file

## Who found it

A model tester, on 5f0d401b, who killed five commands at 60 points.

## How it showed

After a kill of `recover start`, `restore` or `node issue`, a `node.json` or `client.json` was empty, and every repeat
failed. Another kill left a node without its site.

## Cause

`ConfigFile` wrote in place, with no sync. `node issue` added the site after it had marked the node as finished.

## Fix

Configurations are written as a renewed token already was, by one piece of code: aside, and then renamed. The site is in
the node's first file.

A kill of `credential issue` between the certificate and `agent.json` is left as it was. The repeat is refused with the
remedy, and nothing is lost.

## Test

`ClusterDirectoryTest.aConfigurationIsNeverRewrittenInPlaceAndKeepsItsLinkAndPermissions`. The tester's script holds,
and only that shows the site's case.

## Cost

Two syncs for each file, which were not timed. The file's directory must be writable.
