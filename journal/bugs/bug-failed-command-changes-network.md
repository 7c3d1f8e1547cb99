# A command that failed on a full disk changed the network

Found by the `operator` tester, a model. A failed `network define` switched the network to the new therapies with the old vocabulary. A failed `add-coordinator` left the node in `network.toml`, where `remove` could not reach it.

Each command replaced several files one by one, and the running authority distributed whatever it found. `durable.Batch` now writes all contents before it renames any. The authority also proposes an edited definition only when two polls agree, which takes 1 s longer. A crash between two renames can still leave half a change; repeating the command completes it.

Test: `TestCommandThatDoesNotFitOnTheDiskChangesNoFile`.
