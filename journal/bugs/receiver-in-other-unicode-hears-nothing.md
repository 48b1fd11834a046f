# Fixed: a receiver whose app was spelt in decomposed Unicode was told nothing

A tester, a model, found it. The transmitter compared the log's canonical name with the file's text, and stopped that stream at its first event. It now reads the name as the log does, and refuses
at its start one that no app can have. `OutboxTest.aReceiversAppIsReadAsTheLogSpellsItOrIsRefused` has it.

Beside it, the witness and the purger printed a `ClassCastException` on SIGTERM, since they run without a logger and the hook expected one. They had stopped in order by then.
