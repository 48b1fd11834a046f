# Apps are never freed

Open. A token can [no longer use them up](one-token-uses-up-all-apps.md) in less than months, but those that it has named stay counted. Freeing one means giving its number to another name, while its cell only rises and
patients' rows still have that number. That needs a change of the rows' format, and a model.
